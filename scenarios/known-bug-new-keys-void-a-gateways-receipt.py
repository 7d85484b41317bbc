"""An operator revokes a token and then replaces the keys, as after a leak. The gateway has seen the revocation, and holds its receipt. The
coordinator's disk then goes back to a copy from before the revocation. The gateway is up and did not go back, but the pool does not
halt, and the revoked token works again.

Promise: docs/api.md: "a gateway shows it to each new leader before it passes on any request", and "Receipts outlive new keys".

--control restarts the nodes as often, but keeps the keys."""
import shutil
import time

from harness.accounts import analyst, operator
from harness.nodes import data, etc, new_pool, start
from harness.script import CONTROL, POOL, WORK, need, stop, until, verdict
from harness.status import all_up, doctor

new_pool(["c1"], apart=True)
stop("c1")
shutil.copytree(data("c1"), WORK / "copy")
start("c1")
need(all_up(1), "the pool did not start again")
operator.insist("account", "revoke", "analyst")
time.sleep(15)  # until the store has that

for step in [], ["--finish"]:
    if not CONTROL:
        operator.insist("replace-keys", POOL, *step)
    for name in "c1", "g1":
        for file in [*(POOL / name).glob("*.pem"), *(POOL / name).glob("*.key"), *POOL.glob("keys.toml")]:
            shutil.copy(file, etc(name))
        stop(name)
        start(name)
        need(all_up(1), "a node did not come back")
need(until(30, lambda: "no older ones count" in doctor().get("keys", "")), "the keys were not replaced")
need(analyst.request("GET", "/jobs")[0] == 401, "the token was not revoked")
time.sleep(5)

stop("c1")
shutil.rmtree(data("c1"))
(WORK / "copy").rename(data("c1"))
start("c1")
status = need(until(60, lambda: (got := analyst.request("GET", "/jobs")[0]) in (200, 401, 423) and got), "the pool gives no answer")
verdict(status != 200, f"after the rollback the revoked token gets status {status}")
