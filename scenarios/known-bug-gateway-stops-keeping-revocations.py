"""If a restore is abandoned for the old data, a gateway notes no more revocations until its `revoked.v1` is deleted, so the next restore undoes them.
The control leaves out the trigger."""
import shutil
import time

from harness.accounts import Account, analyst, operator
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, POOL, WORK, need, stop, until, verdict


def restore(source: str) -> None:
    host = "--config", POOL / "c1", "--data", data("c1")
    stop("c1")
    shutil.rmtree(data("c1"))
    operator.must("restore", source, *host)
    start("c1")
    operator.insist("recover", *host)
    need(until(60, lambda: operator.request("GET", "/accounts")[0] == 200), "the restored pool does not serve")
    time.sleep(2)


new_pool(["c1"])
operator.insist("backup", "pool.backup")
stop("c1")
data("c1").rename(WORK / "before-restore")
shutil.copytree(POOL / "c1", WORK / "settings")
shutil.copytree(WORK / "before-restore", data("c1"))
start("c1")
restore("pool.backup")
Account("carol").create("operator")
time.sleep(1)
stop("c1", "g1")
for folder, former in (data("c1"), "before-restore"), (POOL / "c1", "settings"):
    shutil.rmtree(folder)
    (WORK / former).rename(folder)
for name in ["founded.v1"] + ["revoked.v1"] * CONTROL:
    for file in [*(POOL / "g1").rglob(name), *data("g1").rglob(name)]:
        file.unlink()
start("c1", "g1")
need(until(30, lambda: analyst.request("GET", "/jobs")[0] == 200), "the old pool does not serve")
operator.insist("account", "revoke", "analyst")
time.sleep(3)
restore("pool.backup")
status = analyst.request("GET", "/jobs")[0]
verdict(status != 200, f"the revoked token gets {status}")
