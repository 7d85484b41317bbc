"""A restore is stopped before the pool that it came from has heard of it. The operator goes back to that pool, with `pool new-epoch`.
When the restore's host comes back, nothing shows which of the two was chosen last. The restore must confirm nothing,
and the chosen pool must lose nothing. In the control the old pool has heard the restore, which then gets a new epoch."""
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.network import address
from harness.nodes import data, etc, hosts, list_coordinators, new_pool, start
from harness.script import CONTROL, POOL, WORK, kill, need, stop, until, verdict

new_pool(["c1"], apart=True)
operator.must("backup", "first.backup")
kill("c1", "g1")
operator.must("add-host", POOL, "--coordinator", hosts("c4"))
operator.must("add-host", POOL, "--gateway", hosts("g2"))
for name in "c4", "g2":
    list_coordinators(name, {"c4": address("c4")})
new_operator, new_analyst = operator.through("new-operator", [address("g2")]), analyst.through("new-analyst", [address("g2")])
old_operator, old_analyst = operator.through("old-operator", [address("g1")]), analyst.through("old-analyst", [address("g1")])
for who in new_operator, new_analyst, old_operator, old_analyst:  # each on a laptop of their own
    who.setting["HOME"] = str(WORK / who.name)
HOST = "--config", etc("c4"), "--data", data("c4")
start("g2")
new_operator.restore("first.backup", "--replace-pool", *HOST)
start("c4")
new_operator.insist("recover", *HOST)
new_analyst.use(new_operator.fetch("POST", "/accounts/analyst/token")["token"])
new_analyst.fetch("GET", "/jobs")
if CONTROL:
    start("c1", "g1")
    need(until(60, lambda: old_analyst.request("GET", "/jobs")[0] == 423), "the restore did not halt the first pool")
    stop("c1", "g1")
    new_operator.must("pool", "new-epoch")
stop("c4", "g2")
start("c1", "g1")
need(until(60, lambda: old_operator.call("pool", "new-epoch")["exit"] == 0), "the first pool could not be chosen")
job = old_analyst.insist("submit", integer_job("kept"))["job"]
start("c4", "g2")
need(until(60, lambda: new_analyst.request("GET", "/jobs")[0] in (200, 423)), "the restore did not start")
time.sleep(10)
given_up = new_analyst.request("GET", f"/jobs/{job}")[0]
takes = new_analyst.call("submit", integer_job("astray"), timeout=15)["exit"] == 0
stop("c4", "g2")
need(until(60, lambda: old_operator.call("pool", "new-epoch")["exit"] == 0), "the first pool could not be chosen again")
start("c4", "g2")
time.sleep(5)
chosen = old_analyst.request("GET", f"/jobs/{job}")[0]
verdict(chosen == 200 and given_up == 423 and not takes, f"for the chosen pool's job, the chosen pool answers {chosen}, and the restore that was given up {given_up}. That confirms a new job: {takes}")
