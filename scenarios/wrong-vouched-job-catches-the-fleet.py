"""The pool's one vouched machine and two volunteers share a bug, and seal a `vouched = true` job wrong. Twenty sound owners
then join, and check it. None may be caught for that, and `doctor` must name the vouched machine."""
from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet
from harness.script import end, need, until, verdict
from harness.status import reaches, workers
from harness.up import up

up()
faulty, ids = fleet("faulty", 'agents = 3\nseed = 1\n[[liars]]\nkind = "always"\nshare = 1.0\n')
need("error" not in operator.call("worker", "vouch", ids[0]), "could not vouch")
path = float_job("job", 30, more="vouched = true")
job = need(reaches(submit(path), ["sealed"], 30), "the job did not seal")
need(job["result_hash"] != analyst.call("run", path)["result_hash"], "the faulty machines gave the right result")
end(faulty)
fleet("sound", "agents = 20\nseed = 2\n")
told = until(60, lambda: [f["message"] for f in operator.call("doctor").get("findings", []) if "vouched worker" in f["message"]])
caught = sum(w["standing"] == "caught" for w in workers().values())
verdict(bool(told) and caught == 0, f"{caught} machines are caught, and doctor says: {told}")
