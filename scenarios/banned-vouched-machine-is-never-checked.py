"""The pool's one vouched machine and two volunteers share a bug, and seal a `vouched = true` job wrong. Twenty sound owners
then join, and the operator bans the three. The job's blocks must be run again, and the job be disputed.
--control leaves `vouched = true` out of the job file."""
from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet
from harness.script import CONTROL, end, need, until, verdict
from harness.status import reaches
from harness.up import up

up()
faulty, ids = fleet("faulty", 'agents = 3\nseed = 1\n[[liars]]\nkind = "always"\nshare = 1.0\n')
need("error" not in operator.call("worker", "vouch", ids[0]), "could not vouch")
path = float_job("job", 30, more="" if CONTROL else "vouched = true")
job = need(reaches(submit(path), ["sealed"], 30), "the job did not seal")
need(job["result_hash"] != analyst.call("run", path)["result_hash"], "the faulty machines gave the right result")
end(faulty)
fleet("sound", "agents = 20\nseed = 2\n")
for worker in ids:
    need("error" not in operator.call("worker", "ban", worker), "could not ban")
disputed = until(60, lambda: analyst.call("status", job["job"]).get("dispute"))
now = analyst.call("status", job["job"])
print("export:", analyst.call("export", job["job"], "-o", "job.zip").get("error", "works"))
print("doctor:", [f["message"] for f in operator.call("doctor").get("findings", []) if f["severity"] not in ("fine", "ok")])
verdict(bool(disputed), f"the wrong job is {'disputed' if disputed else 'NOT disputed after 60 s'}, and its 30 shards have had {now['runs'] - job['runs']} more runs")
