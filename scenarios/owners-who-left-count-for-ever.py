"""Five owners earn trust, and three of them run 'tidepool leave'. The two that remain should seal a job of 600 shards, as in 0.4.0.
With --control there are four owners, of whom two leave."""
from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import agent, invite
from harness.script import CONTROL, RUNNING, WORK, end, need, until, verdict
from harness.status import agent_status, brief, reaches
from harness.up import up

up("--coordinators", 1)
names = ["ann", "bob", "cy", "dee", "eve"][:4 if CONTROL else 5]
for name in names:
    agent(name, "--slots", 1, "--invitation", invite(name))
    need(until(30, lambda: agent_status(name).get("state") == "waiting"), f"{name} did not join")
need(reaches(submit(float_job("warm", 400)), ["sealed"], 60), "the first job did not seal")
need(until(10, lambda: len(operator.call("worker", "list", "--standing", "trusted").get("workers") or []) == len(names)), "the machines are not trusted")
for name in names[2:]:
    end(RUNNING[name])
    need("error" not in (left := analyst.call("leave", "--dir", WORK / name)), f"leave: {left}")
job = submit(float_job("job", 600, seed=2))
verdict(bool(reaches(job, ["sealed"], 60)), f"{len(names) - 2} of {len(names)} owners have left for good; the job: {brief(job)}")
