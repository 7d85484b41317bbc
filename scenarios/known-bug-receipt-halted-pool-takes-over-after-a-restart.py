"""If a receipt has halted a replaced pool, `pool new-epoch` is taken just after its restart, though the restored pool runs, and both then confirm jobs.
The control leaves out the trigger."""
import signal
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.network import address
from harness.nodes import data, etc, hosts, list_coordinators, new_pool, start
from harness.script import CONTROL, POOL, RUNNING, kill, need, stop, until, verdict

new_pool(["c1"], apart=True)
operator.must("backup", "first.backup")
kill("c1", "g1")
operator.must("add-host", POOL, "--coordinator", hosts("c4"))
operator.must("add-host", POOL, "--gateway", hosts("g2"))
for name in "c4", "g2":
    list_coordinators(name, {"c4": address("c4")})
new_operator, new_analyst = operator.through("new-operator", [address("g2")]), analyst.through("new-analyst", [address("g2")])
old_operator, old_analyst = operator.through("old-operator", [address("g1")]), analyst.through("old-analyst", [address("g1")])
for who in new_operator, new_analyst, old_operator, old_analyst:  # each on a laptop that has no receipts yet
    who.setting["HOME"] = str(POOL.parent / who.name)
HOST = "--config", etc("c4"), "--data", data("c4")
start("g2")
new_operator.must("restore", "first.backup", "--replace-pool", *HOST)
start("c4")
new_operator.insist("recover", *HOST)
job = new_analyst.insist("submit", integer_job("later"))["job"]
stop("c4", "g2")
start("c1", "g1")
need(until(60, lambda: old_analyst.request("GET", "/jobs")[0] == 200), "the old pool did not start")
if not CONTROL:
    settings = new_analyst.config.read_text()
    new_analyst.config.write_text(old_analyst.config.read_text())
    new_analyst.call("job", "list")
    new_analyst.config.write_text(settings)
    need(until(20, lambda: old_analyst.request("GET", "/jobs")[0] == 423), "the receipt halted nothing")
start("c4", "g2")
new_operator.insist("pool", "status")
time.sleep(8)
need("has been replaced" in old_operator.call("pool", "new-epoch").get("error", ""), "the old pool has not heard its successor")
RUNNING["c4"].send_signal(signal.SIGSTOP)
paused = time.monotonic()
kill("c1")
start("c1")
need(until(60, lambda: old_analyst.request("GET", "/jobs")[0] == 423), "the old pool did not start")
status = old_operator.request("POST", "/pool/epoch", {})[0]
RUNNING["c4"].send_signal(signal.SIGCONT)
need((pause := time.monotonic() - paused) < 7, "the restart was too slow")
until(10, lambda: new_analyst.request("GET", "/jobs")[0] == 423)
old, new = (who.request("GET", f"/jobs/{job}")[0] for who in (old_analyst, new_analyst))
verdict(old == 423 and new == 200, f"in a pause of {pause:.1f} s, a new epoch got {status}. For the restored pool's job, the stale pool answers {old} and the restored one {new}")
