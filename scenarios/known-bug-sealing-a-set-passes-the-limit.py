"""An analyst screens three sweeps of 400 variants, one after another, and then seals all three. The pool takes that, and has 1,200 of their
jobs running. Sealed one by one, the 1,001st is refused. The limit bounds what every coordinator keeps in memory, and a set may have 20,000 jobs.

Promise: docs/api.md, "Limits": "one analyst's running, paused and resumable jobs: 1,000".

With --control the jobs are sealed one by one."""
from concurrent.futures import ThreadPoolExecutor

from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, Json, need, stop, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 8\nslots = [4]\nshard_time = "0s"\n')
upload(INTEGERS)
sweeps, jobs = [], []
with ThreadPoolExecutor(8) as threads:
    for number in range(3):
        sweep = analyst.fetch("POST", "/sets", {"kind": "sweep", "key": f"s{number}", "assurance": "screening", "places": 400})["job"]
        orders = [integer_order(400 * number + i, 2, 2) | {"set": sweep, "place": str(i + 1)} for i in range(400)]
        jobs += [job["job"] for job in threads.map(lambda order: analyst.fetch("POST", "/jobs", order), orders)]
        need(analyst.wait(sweep, 120)["state"] == "screened", "a sweep was not screened")
        sweeps.append(sweep)
stop("fleet")
refused = sum(analyst.request("POST", f"/jobs/{each}/seal")[0] == 409 for each in (jobs if CONTROL else sweeps))
running = 0
page: Json = {"next": ""}
while "next" in page and running < 5000:
    page = analyst.fetch("GET", f"/jobs?state=running&limit=500&after={page['next']}")
    running += len(page["jobs"])
verdict(running <= 1000, f"{refused} requests to seal were refused, and the analyst has {running} running jobs")
