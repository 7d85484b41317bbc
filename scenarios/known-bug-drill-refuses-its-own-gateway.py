"""A pool has replaced its first gateway, g1, with g2, and has retired g1 with `pool revoke-gateway g1`, as the guide and `doctor` say.
The operator later tries a backup by the guide's steps, with new keys and a gateway that has the guide's name, g1. `restore` and `recover`
succeed, but nobody can reach the drill: its coordinator shuts out its own gateway, whose key is new and was never revoked.

Promise: docs/operating.md, "Try a backup": "Set up a coordinator and a gateway on other hosts, from `tidepool init drill` ... An analyst
reaches the drill with a copy of `drill/operator.toml` that has their own token."

--control does not revoke g1."""
import re

from harness.accounts import Account, operator
from harness.network import address
from harness.nodes import data, new_pool
from harness.script import CONTROL, TIDEPOOL, WORK, spawn, stop, until, verdict

new_pool(["c1"], ["g1", "g2"])
stop("g1")
if not CONTROL:
    operator.insist("pool", "revoke-gateway", "g1")
operator.insist("backup", "pool.backup")

operator.must("init", "drill", "--coordinator", f"c1={address('drill-c1')}", "--gateway", f"g1={address('drill-g1')}")
token = operator.must("restore", "pool.backup", "--replace-pool", "--add-operator", "--config", "drill/c1", "--data", data("drill-c1"))["token"]
driller = Account("driller")
driller.config.write_text(re.sub(r"(?m)^token = .*", f"token = '{token}'", (WORK / "drill/operator.toml").read_text()))
spawn("drill-c1", TIDEPOOL, "coordinator", "--config", "drill/c1", "--data", data("drill-c1"))
spawn("drill-g1", TIDEPOOL, "gateway", "--config", "drill/g1", "--data", data("drill-g1"))
operator.must("recover", "--config", "drill/c1")
reached = until(30, lambda: driller.call("pool", "status")["exit"] == 0)
verdict(reached, "the drill answers" if reached else f"the drill cannot be reached: {driller.call('pool', 'status').get('error')}")
