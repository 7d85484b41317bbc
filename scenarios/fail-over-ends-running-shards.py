"""Three volunteers each run a shard of 75 s. The analyst submits a smaller job as well, and the leader is then killed. The first job must go on.
It takes four minutes, or seven with --recheck, and next to no CPU.
In the control the leader stays. With --drain it hands over, as in an upgrade. With --recheck there is one sealed job, whose voter has been banned."""
import re
import sys
import time
from collections.abc import Callable
from typing import Any

from harness.accounts import analyst, operator
from harness.jobs import countdown_job
from harness.machines import start_fleet
from harness.nodes import new_pool, start
from harness.script import CONTROL, WORK, give_up, kill, log_of, until, verdict
from harness.status import leader

RECHECK = "--recheck" in sys.argv
new_pool()
start_fleet("fleet", f'agents = {4 if RECHECK else 3}\nseed = 1\nshard_time = "75s"\n', "--report-every", "1s")


def really_busy() -> int:
    """How many slots run a shard, by the volunteers' own word."""
    return int((re.findall(r'"busy_slots": ?(\d+)', log_of("fleet")) or [0])[-1])


def change_leader() -> None:
    old = leader()
    if "--drain" in sys.argv:
        operator.insist("pool", "drain", old)
    else:
        kill(old)
        time.sleep(3)
        start(old)
    time.sleep(3)


def seldom(probe: Callable[[], Any]) -> Callable[[], Any]:
    def slowly() -> Any:
        time.sleep(2)
        return probe()
    return slowly


if RECHECK:
    first = analyst.insist("submit", countdown_job("first", 1))["job"]
    if not until(330, seldom(lambda: analyst.insist("status", first)["state"] == "sealed")):
        give_up("the job was not sealed")
    analyst.insist("export", first, "-o", WORK / "first.zip")
    voter = next(w["id"] for w in operator.insist("worker", "list")["workers"] if w.get("confirmed_shards"))
    operator.insist("worker", "ban", voter)
    if not until(20, lambda: really_busy() and analyst.insist("check-seal", WORK / "first.zip").get("rechecking")):
        give_up("no recheck began")
    if not CONTROL:
        change_leader()
    done = until(220, seldom(lambda: not analyst.insist("check-seal", WORK / "first.zip").get("rechecking")))
    verdict(bool(done), f"the recheck of one shard of 75 s has {'ended' if done else 'not ended in 220 s'}, and {really_busy()} volunteers are at work")

first = analyst.insist("submit", countdown_job("first", 3))["job"]
if not until(20, lambda: really_busy() == 3):
    give_up("the shards did not start")
small = analyst.insist("submit", countdown_job("small", 1))["job"]
if not CONTROL:
    change_leader()
analyst.insist("job", "cancel", small)  # only to save the time that it would take
if really_busy() != 3:
    give_up("the shards did not outlast the change of leader")
ran = until(220, seldom(lambda: analyst.insist("status", first)["runs"]))
now = analyst.insist("status", first)
print("the pool counts", operator.insist("fleet").get("busy"), "busy slots, and the volunteers", really_busy(), flush=True)
print("doctor:", [f["message"] for f in operator.call("doctor").get("findings", []) if f["subject"] == "progress"], flush=True)
verdict(bool(ran), f"the job is {now['state']}, with {now['runs']} runs of its shards of 75 s{'' if ran else ' after 220 s'}. It waits for: {now.get('waiting')}")
