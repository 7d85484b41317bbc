"""While one coordinator still runs release 0.5.0, the pool is rolled back past a ban. It repeats the ban, and the operator lifts that.
The ban must not come back. In the control all coordinators are upgraded."""
import shutil
import time

from harness.accounts import analyst, operator
from harness.nodes import data, new_pool, start
from harness.old import OLD, use
from harness.script import CONTROL, TIDEPOOL, WORK, need, stop, until, verdict

COORDINATORS, MACHINE = ["c1", "c2", "c3"], "ab" * 32


def start_coordinators() -> None:
    use(TIDEPOOL if CONTROL else OLD)
    start("c3")
    use(TIDEPOOL)
    start("c1", "c2")


def let_this_release_lead() -> None:
    operator.insist("pool", "drain", "c3")
    time.sleep(3)


def repeats() -> int:
    return str(operator.insist("audit-log")).count("(repeated)")


use(OLD)
new_pool(COORDINATORS, ["g1"], apart=True)
stop(*COORDINATORS, "g1")
for name in COORDINATORS:
    shutil.copytree(data(name), WORK / f"{name}.copy")
start_coordinators()
start("g1")
let_this_release_lead()
operator.insist("worker", "ban", MACHINE)
time.sleep(3)
stop(*COORDINATORS)
for name in COORDINATORS:
    shutil.rmtree(data(name))
    (WORK / f"{name}.copy").rename(data(name))
start_coordinators()
need(until(60, lambda: analyst.request("GET", "/jobs")[0] == 423), "the pool did not halt")
operator.insist("pool", "new-epoch")
let_this_release_lead()
need(until(30, repeats), "the ban was not repeated")
operator.insist("worker", "unban", MACHINE)
verdict(not until(5, lambda: repeats() > 1), f"the pool has repeated the ban {repeats()} times")
