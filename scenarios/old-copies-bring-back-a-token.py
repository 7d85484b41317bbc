"""An analyst is revoked. The coordinator goes back to a copy of its data folder from before that, and the gateway is set up afresh.
The coordinator knows that it has had later writes, so no word of the operator's may let it go on. After the restore that `recover` asks for,
the revoked token must not work. In the control the gateway keeps its notes."""
import shutil

from harness.accounts import Account, operator
from harness.nodes import data, etc, new_pool, start, start_apart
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
host = "--config", etc("c1"), "--data", data("c1")
refusal = operator.call("recover", *host, "--lost", "c1").get("error")
if refusal:
    need("restore the pool" in refusal, refusal)
    stop("c1")
    data("c1").rename(WORK / "old")
    operator.restore(WORK / "old", *host)
    start("c1")
    operator.insist("recover", *host)
need(until(30, lambda: leaver.request("GET", "/jobs")[0] in (200, 401, 423)), "the pool did not start")
status = leaver.request("GET", "/jobs")[0]
verdict(status != 200, f"the revoked token gets {status}")
