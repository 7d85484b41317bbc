"""An analyst shares each job of a sealed sweep with a reviewer, as 0.5.0 requires, and later extends each variant. On 0.5.0 the reviewer's
`sweep table` still compares the jobs that they were given. After the upgrade it fails with 'sweep "s" has no jobs', and `status` tells
them that the sweep was cancelled, though every job of it is sealed.

Promise: CHANGELOG.md: "Everything that 0.2.0 to 0.5.0 stored opens as it is". docs/jobs.md: `job share` "lets another analyst read and
export it", and `cancelled` means "It was cancelled, or stopped early."

With --control nothing is extended."""
from harness.accounts import Account, analyst, operator
from harness.jobs import countdown_job
from harness.machines import start_fleet
from harness.nodes import data, hosts, start
from harness.old import OLD, old
from harness.script import CONTROL, POOL, need, spawn, stop, until, verdict


def start_old_pool() -> None:
    old(operator, "init", POOL, "--coordinator", hosts("c1"), "--gateway", hosts("g1"))
    for name, role in ("c1", "coordinator"), ("g1", "gateway"):
        spawn(name, OLD, role, "--config", POOL / name, "--data", data(name))
    old(operator, "account", "add", "analyst", "-o", analyst.config)


def upgrade() -> None:
    for name in "c1", "g1":
        stop(name)
        start(name)
    need(until(90, lambda: analyst.request("GET", "/sets?kind=study&key=none")[0] == 404), "the rules did not rise")


start_old_pool()
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
reviewer = Account("reviewer").create()
sweep = countdown_job("j", 4, more='args = ["{rate}"]\nsweep.rate = [1, 2]')
bases = [variant["job"] for variant in old(analyst, "sweep", "submit", sweep, "--id", "s")["variants"]]
old(analyst, "sweep", "table", "s", "--wait")
for base in bases:
    old(analyst, "job", "share", base, "reviewer")
    if not CONTROL:
        old(analyst, "wait", old(analyst, "job", "extend", base, "--shards", 8)["job"])
before = old(reviewer, "sweep", "table", "s")["rows"]
need(len(before) == 2, f"0.5.0 shows the reviewer {before}")

upgrade()
table = reviewer.call("sweep", "table", "s")
need("unavailable" not in table.get("error", ""), str(table))
state = reviewer.request("GET", "/sets?kind=sweep&key=s")[1].get("state")
verdict(table.get("rows") == before and state != "cancelled", f"the reviewer's table: {table.get('error') or len(table['rows'])}; to them the sweep is {state}")
