"""Release 0.5.0 revokes the gateway g1, and takes a backup. A drill of that, with keys of its own, must be reached through its own g1.
In the control the revoked gateway has another name."""
import shutil

from harness.accounts import operator
from harness.nodes import data, init, new_pool, start
from harness.old import OLD, use
from harness.script import CONTROL, POOL, TIDEPOOL, stop, until, verdict

use(OLD)
new_pool(["c1"], ["g2"])
operator.insist("pool", "revoke-gateway", "g3" if CONTROL else "g1")
operator.insist("backup", "pool.backup")
stop("c1", "g2")
for folder in POOL, data("c1"):
    shutil.rmtree(folder)
use(TIDEPOOL)
init(["c1"], ["g1"])
host = "--config", POOL / "c1", "--data", data("c1")
operator.restore("pool.backup", "--replace-pool", *host)
start("c1", "g1")
operator.insist("recover", *host)
verdict(until(15, lambda: operator.request("GET", "/pool")[0] == 200), f"the drill answers {operator.request('GET', '/pool')[0]}")
