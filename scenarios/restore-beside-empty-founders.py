"""A pool of three has grown to five. It is restored as docs/operating.md says, on c4, and then all five are started, in the
order of their names, a second apart. They should be one pool, with the job that is in the backup.
With --control, c4 starts first."""
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.network import address
from harness.nodes import data, hosts, readyz, start
from harness.script import CONTROL, POOL, WORK, need, stop, verdict
from harness.status import all_up, doctor

ALL = ["c1", "c2", "c3", "c4", "c5"]
operator.must("init", POOL, "--coordinator", hosts("c1", "c2", "c3"), "--gateway", hosts("g1"))
start("c1", "c2", "c3", "g1")
need(all_up(3), "the pool did not start")
operator.must("add-host", POOL, "--coordinator", hosts("c4", "c5"))  # so the settings of c4 list all five
for name in ("c4", "c5"):
    start(name)
    operator.must("pool", "add-coordinator", name, address(name))
need(all_up(5), "the pool did not grow")
operator.must("account", "add", "analyst", "-o", analyst.config)
volunteers(3)
old = analyst.must("submit", integer_job("old"), "--wait")
analyst.must("export", old["job"], "-o", "old.zip")
operator.must("backup", "pool.backup")

for name in ALL:
    stop(name)
    data(name).rename(WORK / f"{name}.before-restore")
restored = operator.call("restore", "pool.backup", "--config", POOL / "c4", "--data", data("c4"))
if restored["exit"]:
    verdict(True, f"the restore was refused: {restored.get('error')}")
operator.use(restored["token"])
for name in ["c4", "c1", "c2", "c3", "c5"] if CONTROL else ALL:
    start(name)
    time.sleep(1)
operator.must("recover", "--config", POOL / "c4")

wrong = []
if not all_up(5, 30):
    wrong.append(f"the pool that answers has only {[c['name'] for c in operator.call('pool', 'status').get('coordinators', [])]}")
if (state := operator.call("check-seal", "old.zip").get("state")) != "stands":
    wrong.append(f"check-seal gives a signed {state!r} for the job in the backup")
analyst.reissue()
if why := analyst.call("status", old["job"]).get("error"):
    wrong.append(f"its analyst is told {why!r}")
if wrong:
    print("readyz:", {name: readyz(name)[0] for name in ALL}, "doctor:", doctor().get("coordinators"), "exit", operator.call("doctor")["exit"])
verdict(not wrong, "; ".join(wrong) or "all five are one pool, with the job")
