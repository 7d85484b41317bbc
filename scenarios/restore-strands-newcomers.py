"""A machine joins with its office's invitation, and the pool is then restored from an earlier backup that has that invitation.
The machine should come back by itself, or its status should say that it must join again. Kin: hashicorp/nomad#20024."""
import os
import re
import shutil
import signal
import time

from harness.accounts import operator
from harness.machines import agent
from harness.script import WORK, give_up, need, spawn, until, verdict
from harness.status import agent_status, online
from harness.up import up


def office(name: str) -> None:
    agent(name, "--invitation", WORD, "--slots", 1)
    need(until(30, lambda: online(name)), f"{name} did not join")


node = up("--coordinators", 1)["c1"]
WORD = operator.call("invite", "create", "office", "--uses", 50)["invitation"]
office("early")
operator.must("backup", WORK / "backup")
office("late")
os.kill(node["pid"], signal.SIGKILL)
time.sleep(2)
shutil.rmtree(node["data"])
operator.restore(WORK / "backup", *node["argv"][2:])
spawn("restored", *node["argv"])
operator.must("recover", *node["argv"][2:])
until(60, lambda: "error" not in operator.call("fleet")) or give_up("the restored pool does not answer")
time.sleep(20)  # an agent tries again within 16 s
until(40, lambda: online("early")) or give_up("not even the machine that is in the backup came back")
back, why = until(20, lambda: online("late")), agent_status("late").get("why", "")
verdict(back or re.search(r"\bjoin\b", why), "the later machine is back" if back else f"the later machine stays offline, and says only: {why}")
