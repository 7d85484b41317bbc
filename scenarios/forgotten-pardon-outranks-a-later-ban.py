"""A machine is banned and let in again while the coordinator's clock is ten minutes ahead. The operator restores a backup from before that,
bans the machine, and restores a backup from after the pardon. The machine must stay banned. In the control the clock is right."""
import shutil
import time

from harness.accounts import operator
from harness.clock import with_clock_ahead
from harness.machines import volunteers
from harness.nodes import data, etc, new_pool, start
from harness.script import CONTROL, TIDEPOOL, WORK, kill, need, spawn, stop, until, verdict
from harness.status import all_up, workers


def restore(backup: str) -> None:
    kill("c1")
    time.sleep(1)
    shutil.rmtree(data("c1"))
    operator.restore(backup, *host)
    start("c1")
    operator.insist("recover", *host)
    need(all_up(1), "the restored pool did not start")
    time.sleep(4)


new_pool(["c1"], apart=True)
host = "--config", etc("c1"), "--data", data("c1")
volunteers(1)
machine = min(need(until(30, workers), "no machine joined"))
operator.insist("backup", "monday.backup")
if not CONTROL:
    with_clock_ahead(0, "version")  # builds the helper
    stop("c1")
    spawn("c1", WORK / "skew", 600, TIDEPOOL, "coordinator", *host)
    need(all_up(1), "the pool did not start with its clock ahead")
operator.insist("worker", "ban", machine)
operator.insist("worker", "unban", machine)
operator.insist("backup", "tuesday.backup")
time.sleep(3)
restore("monday.backup")
operator.insist("worker", "ban", machine)
time.sleep(4)
restore("tuesday.backup")
until(15, lambda: workers()[machine]["standing"] == "banned")
now = workers()[machine]
verdict(now["standing"] == "banned", f"the machine that was last banned is {now['standing']}, and connected: {now['connected']}")
