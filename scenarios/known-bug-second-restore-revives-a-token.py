"""If an older backup is restored and then a newer one, a revoked token of an account that only the newer has works again.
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
operator.insist("backup", "monday.backup")
bob = Account("bob").create("operator")
operator.insist("backup", "tuesday.backup")
operator.insist("account", "revoke", "bob")
need(bob.request("GET", "/accounts")[0] == 401, "the token was not revoked")
time.sleep(2)
if not CONTROL:
    restore("monday.backup")
restore("tuesday.backup")
status = bob.request("GET", "/accounts")[0]
verdict(status != 200, f"the revoked operator's token gets {status}")
