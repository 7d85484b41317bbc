"""Three machines with the same fault seal a job wrong, and the operator bans one. Only two owners are left, so the recheck must wait
for a third. Meanwhile the analyst extends the job (--reader: submits a job that reads its result). Then ten sound owners join.
The wrong job must be disputed.
--control submits an unrelated job in place of the extension."""
import sys
import time

from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet
from harness.script import CONTROL, need, until, verdict
from harness.status import reaches, seal_of, workers
from harness.up import up

up()
faulty, ids = fleet("faulty", 'agents = 3\nseed = 1\n[[liars]]\nkind = "always"\nshare = 1.0\n')
path = float_job("job", 128)
job = need(reaches(submit(path), ["sealed"], 30), "the job did not seal")
need(job["result_hash"] != analyst.call("run", path)["result_hash"], "the faulty machines gave the right result")
need(all(w["standing"] == "trusted" for w in workers().values()), "the machines are not trusted")
need("error" not in analyst.call("export", job["job"], "-o", "job.zip"), "no export")
need("error" not in operator.call("worker", "ban", ids[0]), "could not ban")
time.sleep(12)
print("check-seal after the ban:", seal_of("job.zip"))
if CONTROL:
    later = submit(float_job("other", 32, seed=2))
elif "--reader" in sys.argv:
    later = submit(float_job("reader", 32, seed=2, more=f'[inputs]\nsource = {{ result = "{job["result_hash"]}", export = "job.zip" }}'))
else:
    later = need((made := analyst.call("job", "extend", job["job"], "--shards", 160)).get("job"), f"extend: {made}")
print("the later job is", (reaches(later, ["sealed"], 30) or analyst.call("status", later)).get("state"))
print("check-seal after it:", seal_of("job.zip"))
before = analyst.call("status", job["job"])["runs"]
fleet("sound", "agents = 10\nseed = 2\n")
disputed = until(45, lambda: analyst.call("status", job["job"]).get("dispute"))
print("check-seal at the end:", seal_of("job.zip"))
print("replay:", analyst.call("replay", "job.zip").get("error", "agrees"))
print("standings:", [w["standing"] for w in workers().values()])
runs = analyst.call("status", job["job"])["runs"] - before
verdict(bool(disputed), f"with ten sound owners the wrong job is {'disputed' if disputed else 'NOT disputed after 45 s'}, and has had {runs} more runs")
