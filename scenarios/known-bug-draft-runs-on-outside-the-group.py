"""An analyst starts `flood run --draft`, which the manual puts before the real run, sees that the buildings should be confidential, and
interrupts it. They set `pool.group` and run the study. The draft's unfinished job, whose inputs hold the buildings' values, is not
cancelled. Volunteers outside the group who join afterwards fetch and run it.

Promise: docs/flood.md, "A first study": "set `pool.group` for confidential data. The next run then cancels the study's unfinished jobs that
are not kept to that group, and idle machines stop checking its sealed ones." docs/jobs.md: "A study is the same set in every run with the
same results folder."

With --control the interrupted run is no draft."""
import signal

from harness.accounts import analyst
from harness.flood import HEADER, grid, write, write_curves
from harness.machines import invite, start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, TIDEPOOL, WORK, Json, kill, log_of, need, spawn, stop, until, verdict

STUDY = """seed = {seed}
years = 10000
uncertainty = false
terrain = {{ file = "../t.asc", unit = "m" }}
buildings = {{ file = "../b.csv", height_unit = "m", curves = "../curves.csv" }}
flows = {{ unit = "m3/s", log_mean = 2.1, log_sd = 0.2, log_skew = 0, sizes = 8, extra_sizes = 4 }}
inflow = {{ edge = "west", from = 180, to = 220 }}
outflow = [{{ edge = "east", from = 0, to = 400, slope = 0.002 }}]
"""
write_curves((0, 0), (1, 40), (3, 80))
grid("t.asc", 30, 20, 20, lambda x, y: 4 - 0.002 * x + 0.01 * abs(y - 200) - (2 if abs(y - 200) < 20 else 0))
write("b.csv", HEADER + "".join(f"h{x}_{y},{x},{y},RES,0.1,200000,100000\n" for x in (210, 310, 410) for y in (230, 250)))


def jobs() -> list[Json]:
    return list(analyst.fetch("GET", "/jobs")["jobs"])


new_pool(["c1"])
invite("insurer", "--group", "insurer")  # whose machines are off just now
start_fleet("early", 'agents = 12\nslots = [4]\nshard_time = "3s"\n')
(WORK / "river").mkdir()
write("river/study.toml", STUDY.format(seed=1))
ENV.update(analyst.setting)
spawn("first", TIDEPOOL, "flood", "run", "river/study.toml", *([] if CONTROL else ["--draft"]))
years = need(until(200, lambda: [job for job in jobs() if job["place"].endswith("years")]), "no job of years came: " + log_of("first"))[0]["job"]
kill("early")  # those volunteers go home
stop("first", how=signal.SIGINT)
need(analyst.fetch("GET", f"/jobs/{years}")["state"] == "running", "the years ended too soon")

write("river/study.toml", STUDY.format(seed=1) + 'pool = { group = "insurer" }\n')
spawn("second", TIDEPOOL, "flood", "run", "river/study.toml")
need(until(100, lambda: any(job.get("group") for job in jobs())), "the second run submitted nothing: " + log_of("second"))
before = analyst.fetch("GET", f"/jobs/{years}")["runs"]
start_fleet("outsiders", 'agents = 4\nseed = 2\nshard_time = "0s"\n')
until(60, lambda: analyst.fetch("GET", f"/jobs/{years}")["state"] != "running")
now = analyst.fetch("GET", f"/jobs/{years}")
verdict(now["runs"] == before, f"after the study was run with its group, the earlier job {now['place']} is {now['state']}, "
        f"and machines outside the group ran {now['runs'] - before} more of its shards")
