"""On 0.5.0 a `sweep submit` of four variants breaks off after two, here at the analyst's quota. After the upgrade the pool calls that sweep
sealed and 100% done, and `wait` exits with 0, though half of its variants were never run. The same sweep, broken off on this release,
stays running, and says that its command must be run again.

Promise: docs/api.md, "Sets": "A set is `running` until it has as many jobs as its `places` says". CHANGELOG.md: "Stored sweeps become
such rows at once".

With --control the pool is upgraded before the submission."""
import os
import subprocess

from harness.accounts import analyst, operator
from harness.jobs import countdown_job
from harness.machines import start_fleet
from harness.nodes import data, hosts, start
from harness.old import OLD, old
from harness.script import CONTROL, ENV, POOL, TIDEPOOL, WORK, need, spawn, stop, until, verdict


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
if CONTROL:
    upgrade()
operator.fetch("PATCH", "/accounts/analyst", {"quota_bytes": 2 << 20})
for name, size in ("a", 100), ("b", 100), ("c", 3 << 20), ("d", 100):
    (WORK / f"{name}.bin").write_bytes(os.urandom(size))
sweep = countdown_job("towns", 4, more='inputs.data = "{town}.bin"\nsweep.town = ["a", "b", "c", "d"]')
said = subprocess.run([TIDEPOOL if CONTROL else OLD, "sweep", "submit", sweep, "--id", "towns"], env=ENV | analyst.setting, capture_output=True, text=True, timeout=120)
jobs = analyst.fetch("GET", "/jobs")["jobs"]
need(len(jobs) == 2 and all(analyst.wait(job["job"], 90)["state"] == "sealed" for job in jobs), f"two variants should seal: {said.stderr}")
if not CONTROL:
    upgrade()

row = analyst.insist("status", analyst.insist("job", "list")["jobs"][0]["job"])
members = row["members"]
verdict(row["state"] != "sealed", f"with {members['count']} of its {members['places']} variants, the sweep is {row['state']} and {members['done']:.0%} done")
