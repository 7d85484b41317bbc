"""Two honest labs of 50 machines each joined with an --owner-each invitation, and five volunteers are wrong alike.
Strict jobs should seal rightly. With --control the same 100 honest machines come from one invitation."""
import time

from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import invite, start_fleet
from harness.script import CONTROL, verdict
from harness.status import reaches
from harness.up import up

up("--coordinators", 1)
LABS, EACH, LIARS = 2, 50, 5
if CONTROL:  # the same machines, from one invitation
    start_fleet("lab", f'agents = {LABS * EACH}\nseed = 1\nshard_time = "100ms"\n', "--invitation", invite("lab", "--owner-each", "--uses", LABS * EACH))
for seed in range(0 if CONTROL else LABS):
    name = f"lab-{'abcdef'[seed]}"
    start_fleet(name, f'agents = {EACH}\nseed = {seed + 1}\nshard_time = "100ms"\n', "--invitation", invite(name, "--owner-each", "--uses", EACH))
for part in range(1, LIARS + 1):
    start_fleet(f"liar{part}", f'agents = {LIARS}\nseed = 9\nshard_time = "100ms"\n[[liars]]\nkind = "always"\nshare = 1.0\n',
          "--invitation", invite(f"volunteer-{'abcdefgh'[part]}"), "--part", f"{part}/{LIARS}")
time.sleep(3)
wrong, states = 0, []
for seed in range(1, 6):
    path = float_job("job", 1, seed=seed, more='assurance = "strict"')
    job = submit(path)
    now = reaches(job, ["sealed"], 15) or analyst.call("status", job)
    wrong += now.get("state") == "sealed" and now["result_hash"] != analyst.call("run", path)["result_hash"] and not now.get("dispute")
    states.append((now.get("state"), now.get("runs")))
caught = [w["owner"] for w in operator.call("worker", "list", "--standing", "caught").get("workers") or []]
verdict(not wrong, f"{LIARS} liars among {LABS * EACH + LIARS} owners: {wrong} of 5 strict jobs are sealed with a wrong hash {states}; caught: {caught}")
