"""On 0.5.0 a sweep with no `group` reads the result of a group's job, and is sealed while only the group's machines are in the pool. The
pool is upgraded. Nothing is running, so the changelog has nothing to cancel, and idle checks are off. Outsiders join. The analyst then cuts
the sweep shorter. `sweep stop` makes NEW jobs that read the group's result and have no group, and the outsiders get that result.
`stop` on each single variant makes the same jobs within the group.

Promise: docs/jobs.md, "Who can see your job": "A job that reads the result or the files of a group's job stays in that group. It gets the
group if it names none". CHANGELOG.md excepts only a job that "is still running from before the upgrade".

With --control each variant is stopped by itself."""
from harness.accounts import analyst, operator
from harness.jobs import countdown_job
from harness.machines import invite, start_fleet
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
start_fleet("insiders", 'agents = 4\nshard_time = "0s"\n', "--invitation", invite("insurer", "--group", "insurer", "--owner-each", "--uses", 4))
secret = old(analyst, "submit", countdown_job("secret", 4, more='group = "insurer"', reduce="max"), "--wait")
old(analyst, "export", secret["job"], "-o", "secret.zip")
reads = f'args = ["{{rate}}"]\nsweep.rate = [1, 2]\ninputs.losses = {{ result = "{secret["result_hash"]}", export = "secret.zip" }}'
variants = [variant["job"] for variant in old(analyst, "sweep", "submit", countdown_job("reader", 8, more=reads), "--id", "s")["variants"]]
old(analyst, "sweep", "table", "s", "--wait")
stop("insiders")

upgrade()
operator.insist("pool", "idle-checks", "off")
start_fleet("outsiders", 'agents = 4\nseed = 2\nshard_time = "0s"\n')
answers = [analyst.call("stop", job, "--shards", 5) for job in variants] if CONTROL else [analyst.call("sweep", "stop", "s", "--shards", 5)]
need("unavailable" not in str(answers), str(answers))
new = [analyst.wait(job["job"], 15) for job in analyst.fetch("GET", "/jobs")["jobs"] if job["shards"] == 5]
verdict(all(job.get("group") == "insurer" and not job["runs"] for job in new),
        f"with only outsiders connected, the new jobs are, as (group, state, runs): {[(job.get('group'), job['state'], job['runs']) for job in new]}")
