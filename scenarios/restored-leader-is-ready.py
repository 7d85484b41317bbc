"""A pool of three is restored on c1, and only c1 is started. It serves nothing until another has caught up, so its /readyz
should be 503 with that reason (docs/monitoring.md). With --control, all three are started."""
import shutil
import time

from harness.accounts import operator
from harness.nodes import THREE, data, init, readyz, start
from harness.script import CONTROL, POOL, need, stop, verdict
from harness.status import all_up

init()
start(*THREE, "g1")
need(all_up(3), "the pool did not start")
operator.must("backup", "pool.backup")
for name in THREE:
    stop(name)
for name in THREE:
    shutil.rmtree(data(name))
operator.restore("pool.backup", "--config", POOL / "c1", "--data", data("c1"))
start(*(THREE if CONTROL else ["c1"]))
operator.must("recover", "--config", POOL / "c1", *([] if CONTROL else ["--lost", "c2,c3"]))
time.sleep(5)
before, why, after = readyz("c1"), operator.call("pool", "status").get("error"), readyz("c1")
verdict(not why or before[0] != 200 or after[0] != 200, f"c1's /readyz is {after}, and the pool says {why or 'that it works'!r}")
