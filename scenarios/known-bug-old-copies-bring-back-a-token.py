"""An analyst is revoked. The coordinator goes back to a copy of its data folder from before that, and the gateway is set up afresh.
The coordinator knows that it has had later writes, and the operator gives those up. The revoked token must not work. In the control the gateway keeps its notes."""
import shutil

from harness.accounts import Account, operator
from harness.nodes import data, etc, go_on_from_copies, new_pool, start, start_apart
from harness.script import CONTROL, WORK, need, stop, until, verdict

new_pool(["c1"], apart=True)
leaver = Account("leaver").create()
stop("c1")
shutil.copytree(data("c1"), WORK / "copy")
start("c1")
operator.insist("account", "revoke", "leaver")
stop("c1", "g1")
shutil.rmtree(data("c1"))
(WORK / "copy").rename(data("c1"))
if not CONTROL:
    shutil.rmtree(etc("g1"))
    shutil.rmtree(data("g1"))
start_apart("c1", "g1")
go_on_from_copies()
need(until(30, lambda: leaver.request("GET", "/jobs")[0] in (200, 401, 423)), "the pool did not start")
status = leaver.request("GET", "/jobs")[0]
verdict(status != 200, f"the revoked token gets {status}")
