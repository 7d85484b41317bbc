"""A token that an analyst got after a revocation may not work after a restore, and must be given out again.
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
if not CONTROL:
    operator.insist("account", "revoke", "analyst")
renewed = Account("renewed")
operator.insist("account", "token", "analyst", "-o", renewed.config)
need(renewed.request("GET", "/jobs")[0] == 200, "the new token does not work")
time.sleep(3)
restore("pool.backup")
status = renewed.request("GET", "/jobs")[0]
verdict(status == 200, f"the analyst's new token gets {status}")
