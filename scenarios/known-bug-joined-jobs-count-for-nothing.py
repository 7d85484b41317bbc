"""An analyst gathers two earlier jobs, one sealed and one screened, into a set with `jobs`, and marks it complete. The set then says that
it is cancelled, with no jobs and no shards. `seal` on it succeeds, and leaves the screened job as it is. A job that joins after the set was
shared stays hidden from the set's reader.

Promise: docs/api.md, "Sets": "`jobs` lists earlier jobs of no set that are to join it." docs/jobs.md, of a set: `seal` "buys the missing
votes of all its jobs", and `job share` "lets another analyst read all its jobs, later ones too".

With --control the jobs are submitted into the set."""
from harness.accounts import Account, analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, until, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
reviewer = Account("reviewer").create()
upload(INTEGERS)
terms = {"kind": "study", "key": "river", "assurance": "screening"}
study = analyst.fetch("POST", "/sets", terms)["job"]
analyst.fetch("PATCH", f"/jobs/{study}", {"share": ["reviewer"]})
jobs = [analyst.fetch("POST", "/jobs", integer_order(seed, 4, 2) | {"assurance": level} | ({"set": study, "place": level} if CONTROL else {}))["job"]
        for seed, level in enumerate(["standard", "screening"])]
need([analyst.wait(job, 90)["state"] for job in jobs] == ["sealed", "screened"], "the jobs did not end")
if not CONTROL:
    analyst.fetch("POST", "/sets", {**terms, "jobs": jobs})
need(len(analyst.fetch("GET", f"/jobs?set={study}")["jobs"]) == 2, "the jobs did not join")

state = analyst.fetch("PATCH", f"/jobs/{study}", {"complete": True})["state"]
shown = sum(reviewer.request("GET", f"/jobs/{job}")[0] == 200 for job in jobs)
analyst.fetch("POST", f"/jobs/{study}/seal")
after = until(5, lambda: analyst.wait(jobs[1], 60)["state"])
verdict(state != "cancelled" and shown == 2 and after == "sealed", f"the set is {state}; its reader sees {shown} of its 2 jobs; after `seal` its screened job is {after}")
