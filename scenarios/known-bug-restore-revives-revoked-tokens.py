"""An analyst's token leaks, and the operator revokes it. The pool confirms that, and refuses the token. The coordinator's disk is then
lost, and the pool is restored from last night's backup, while its gateway runs on. The revoked token works again, and exports the analyst's job.

Promise: docs/security.md, "Revocation": a revoked token stops before the change is confirmed. docs/operating.md admits the gap: "A restore
loses all that came after the backup, so repeat any later revocations and bans."

It passes if the token is refused once the operator is served again. The control revokes the token before the backup."""
import shutil
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import start_fleet
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, POOL, kill, need, until, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
job = analyst.insist("submit", integer_job("private"), "--wait")["job"]
steps = [("backup", "pool.backup"), ("account", "revoke", "analyst")]
for step in reversed(steps) if CONTROL else steps:
    operator.insist(*step)
need(analyst.request("GET", f"/jobs/{job}/export")[0] in (401, 403), "the revoked token was not refused")
time.sleep(3)  # for the gateway to learn of it
kill("c1")
shutil.rmtree(data("c1"))
HOST = ("--config", POOL / "c1", "--data", data("c1"))
operator.must("restore", "pool.backup", *HOST)
start("c1")
operator.insist("recover", *HOST)
need(until(60, lambda: operator.request("GET", "/accounts")[0] == 200), "the restored pool does not serve its operator")
status = analyst.request("GET", f"/jobs/{job}/export")[0]
verdict(status != 200, f"after the restore, the revoked token's request for an export gets {status}")
