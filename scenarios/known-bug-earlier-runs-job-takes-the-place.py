"""A screening study is changed and run again while its first run's years still run, and those go on. Once the second run has ended, the
analyst stops the old job to keep what it has done. The shorter job, of the OLD contract, now stands for the place in the new run. So `seal`
on the study seals that one and skips the real one, and `wait` calls the study sealed, though the years in its report were never sealed.
Extending a job of an earlier run does the same.

Promise: docs/jobs.md, "Studies and sweeps as one": "The row describes its latest run", and `seal` "buys the missing votes of all its jobs".

With --control the old job is cancelled."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, until, verdict


def run_study(seed: int, shards: int) -> tuple[str, str]:
    study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "river", "assurance": "screening", "places": 1})["job"]
    return study, analyst.fetch("POST", "/jobs", integer_order(seed, shards, 2) | {"set": study, "place": "years"})["job"]


new_pool(["c1"])
start_fleet("fleet", 'agents = 6\nshard_time = "10ms"\n')
upload(INTEGERS)
study, first = run_study(1, 1_000_000)
need(until(60, lambda: analyst.fetch("GET", f"/jobs/{first}")["screened"] >= 50), "the first run does not move")
_, second = run_study(2, 200)
need(analyst.wait(second, 90)["state"] == "screened", "the second run did not end")

analyst.call(*(("job", "cancel", first) if CONTROL else ("stop", first, "--shards", 50)))
analyst.call("job", "cancel", first)  # in case the stop was refused
analyst.insist("seal", study)
row = analyst.wait(study, 90)
current, state = [job["job"] for job in row["members"]["jobs"]], analyst.fetch("GET", f"/jobs/{second}")["state"]
verdict(current == [second] and state == "sealed",
        f"the study is {row['state']} with {row['shards']} shards; its latest run's job of 200 shards is {state}, and {'is' if second in current else 'is not'} among its jobs")
