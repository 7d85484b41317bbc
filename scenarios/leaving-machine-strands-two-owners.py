"""A pool of three owners has shrunk to two, whose machines are all trusted: ann has one, and lab has two. In the middle of a job,
one of lab's machines runs `tidepool leave`. The job must be sealed.
--newcomer shows the other symptom: no machine leaves, but lab adds one before the job.
--control only switches that machine off."""
import signal
import sys
import time

from harness.accounts import analyst
from harness.jobs import float_job, submit
from harness.machines import agent, invite
from harness.script import CONTROL, WORK, Process, end, need, until, verdict
from harness.status import agent_status, reaches, workers
from harness.up import up


def machine(name: str, owner: str) -> Process:
    child = agent(name, "--slots", 1, "--invitation", invite(owner))
    need(until(40, lambda: agent_status(name).get("state") == "waiting"), f"{name} did not join")
    return child


def leave(name: str) -> None:
    end(agents[name])
    left = analyst.call("leave", "--dir", WORK / name)
    need("error" not in left and "untold" not in left, f"leave: {left}")


up()
agents = {name: machine(name, owner) for name, owner in {"ann": "ann", "lab1": "lab", "lab2": "lab", "cy": "cy"}.items()}
for seed in range(10, 20):
    need(reaches(submit(float_job("warm", 300, seed=seed)), ["sealed"], 60), "a first job did not seal")
    if trusted := all(w["standing"] == "trusted" for w in workers().values()):
        break
need(trusted, "the machines are not trusted")
leave("cy")
need(reaches(submit(float_job("two", 100, seed=3)), ["sealed"], 40), "two owners did not seal a job")

path = float_job("job", 200, seed=2)
if "--newcomer" in sys.argv:
    machine("lab3", "lab")
    job = submit(path)
else:
    agents["ann"].send_signal(signal.SIGSTOP)  # for a moment, so that some of lab's votes are still to be confirmed
    job = submit(path)
    need(until(20, lambda: analyst.call("status", job).get("runs", 0) >= 8), "the job did not begin")
    time.sleep(1)
    end(agents["lab2"]) if CONTROL else leave("lab2")
    agents["ann"].send_signal(signal.SIGCONT)
now = reaches(job, ["sealed"], 60) or analyst.call("status", job)
print("machines:", [(w["owner"], w["standing"], w.get("why")) for w in workers().values()])
verdict(now.get("result_hash") == analyst.call("run", path)["result_hash"],
        f"the job is {now.get('state')}, with {now.get('accepted')} of 200 shards accepted. {now.get('waiting', '')}")
