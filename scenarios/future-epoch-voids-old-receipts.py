"""A pool is restored on a host whose clock is ten hours ahead (only `restore` and `recover` see that clock, through ptrace; needs cc). A job is sealed, the keys
are replaced, and the coordinators go back to copies from before the seal. The analyst's receipt should halt the pool. With --control the clock is right."""
import json
import shutil

from harness.accounts import analyst, operator
from harness.clock import with_clock_ahead
from harness.jobs import integer_job
from harness.machines import agent
from harness.nodes import THREE, data, go_on_from_copies, new_pool, start
from harness.script import CONTROL, POOL, WORK, need, stop, until, verdict
from harness.status import all_up, complaints

new_pool()
operator.must("backup", "pool.backup")
for name in THREE:
    stop(name)
    shutil.rmtree(data(name))
done = with_clock_ahead(0 if CONTROL else 36000, "restore", WORK / "pool.backup", "--config", POOL / "c1", "--data", data("c1"), "--json")
need(done.returncode == 0, f"restore: {done}")
operator.use(json.loads(done.stdout)["token"])
start(*THREE)
done = with_clock_ahead(0 if CONTROL else 36000, "recover", "--config", POOL / "c1")
need(done.returncode == 0, f"recover: {done}")
need(all_up(3), "the restore does not serve")
analyst.reissue()
WORDS = [operator.must("invite", "create", f"owner{i}")["invitation"] for i in range(3)]
first = analyst.must("submit", integer_job("a", shards=8))["job"]
for name in THREE:
    stop(name)
for name in THREE:
    shutil.copytree(data(name), WORK / f"{name}.snapshot")
    shutil.copy(POOL / name / "tally.v1", WORK / f"{name}.tally")
start(*THREE)
need(all_up(3), "the pool did not restart")
for i, word in enumerate(WORDS):
    agent(f"a{i}", "--invitation", word, "--slots", 1)
need(until(60, lambda: analyst.call("status", first).get("state") == "sealed"), "the job is not sealed")
for i in range(3):
    stop(f"a{i}")
for step in (list[str](), ["--finish"]):
    need(until(20, lambda: operator.call("replace-keys", POOL, *step)["exit"] == 0), "replace-keys failed")
    for name in [*THREE, "g1"]:
        stop(name)
        start(name)
        need(all_up(3), f"{name} did not come back")
for name in THREE:
    stop(name)
for name in THREE:
    shutil.rmtree(data(name))
    (WORK / f"{name}.snapshot").rename(data(name))
    shutil.copy(WORK / f"{name}.tally", POOL / name / "tally.v1")  # or they would know that they are old, and only a restore would take them
start(*THREE)
go_on_from_copies()
need(all_up(3), "the pool does not start on the snapshots")
need(not operator.must("pool", "status").get("halted"), "it halted before the analyst called")
now = analyst.call("status", first)
need("state" in now or "rolled back" in now.get("error", ""), str(now))
verdict("state" not in now, now.get("error") or f"the job was sealed with 8 shards. Now it is {now['state']} with {now['accepted']}, and the pool has not halted. doctor: {complaints()}")
