"""A pool is restored on a host whose clock is ten hours ahead (only the restore command sees that clock, through ptrace; needs cc). It is restored
once more from the same backup, on a right clock. It should serve, at the latest after `pool new-epoch`. With --control both clocks are right."""
import json
import time

from harness.accounts import analyst, operator
from harness.clock import with_clock_ahead
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, data, new_pool, start
from harness.script import CONTROL, POOL, WORK, need, stop, verdict
from harness.status import all_up, complaints

new_pool()
volunteers(3)
first = analyst.must("submit", integer_job("a"), "--wait")["job"]
operator.must("backup", "pool.backup")


def restore(seconds_ahead: int) -> bool:
    for name in THREE:
        stop(name)
        data(name).rename(WORK / f"{name}.{time.time()}")
        (POOL / name / "members.toml").unlink(missing_ok=True)  # as on a fresh host
    done = with_clock_ahead(seconds_ahead, "restore", WORK / "pool.backup", "--config", POOL / "c1", "--data", data("c1"), "--json")
    need(done.returncode == 0, f"restore: {done}")
    operator.use(json.loads(done.stdout)["token"])
    start(*THREE)
    operator.must("recover", "--config", POOL / "c1")
    return all_up(3, 15)


need(restore(0 if CONTROL else 10 * 3600), "the first restore does not serve")
analyst.reissue()
analyst.must("submit", integer_job("b", seed=2), "--wait")
print("after the first restore, the epoch is", operator.must("pool", "status")["epoch"], "and doctor says", complaints())
time.sleep(2)
if not restore(0):
    print("after the second, on a right clock:", operator.call("pool", "status").get("error"))
    stop("g1")
    for note in [*(POOL / "g1").rglob("founded.v1"), *data("g1").rglob("founded.v1")]:
        note.unlink()
    start("g1")
    need(all_up(3, 20), "the pool does not serve after founded.v1 was deleted")
analyst.reissue()
for turn in range(4):
    why = analyst.call("status", first).get("error")
    if not why:
        verdict(True, f"the analyst is served after {turn} new epochs")
    print("the analyst is told:", why)
    operator.must("pool", "new-epoch")
analyst.call("status", first)
verdict(False, f"after four `pool new-epoch`, the analyst's next command has halted the pool again: {complaints()[:1]}")
