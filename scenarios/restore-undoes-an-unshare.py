"""A job is shared with a reader, and three machines of a group are vouched for. After a backup the job is unshared, one machine is
no longer vouched for, and an analyst is revoked. The operator restores that backup, and grants again what is still due, as the guide says.
None of the three rights may be back, and a vouched job of the group must then be sealed. In the control the backup has those changes."""
import shutil

from harness.accounts import Account, analyst, operator
from harness.jobs import integer_job
from harness.machines import agent
from harness.nodes import data, etc, new_pool, start
from harness.script import CONTROL, POOL, kill, need, until, verdict
from harness.status import all_up, workers

new_pool(["c1"], apart=True)
host = "--config", etc("c1"), "--data", data("c1")
for name in "abc":
    agent(name, "--slots", 1, "--invitation", operator.must("invite", "create", name, "--group", "harbour", "--vouched")["invitation"])
reader, leaver = Account("reader").create(), Account("leaver").create()
path = integer_job("job")
path.write_text('group = "harbour"\nvouched = true\n' + path.read_text())
job = analyst.must("submit", path, "--wait")["job"]
need(until(30, lambda: len(workers()) == 3), "the machines did not join")
analyst.must("job", "share", job, "reader")
if not CONTROL:
    operator.insist("backup", "pool.backup")
analyst.must("job", "unshare", job, "reader")
operator.must("worker", "unvouch", 1)
operator.must("account", "revoke", "leaver")
if CONTROL:
    operator.insist("backup", "pool.backup")

kill("c1")
shutil.rmtree(data("c1"))
operator.restore("pool.backup", *host)
start("c1")
operator.insist("recover", *host)
need(all_up(1), "the restored pool did not start")
wrong = [f"{who.name}'s token works" for who in (analyst, reader, leaver) if who.request("GET", "/me")[0] != 401]
wrong += [f"worker {w['id']} has kept a right" for w in workers().values() if w.get("vouched") or w.get("group")]

reissued = sorted(account["name"] for account in operator.must("account", "reissue", POOL)["accounts"])
if reissued != ["analyst", "reader"]:
    wrong.append(f"{reissued} got new configs")
if (status := reader.request("GET", f"/jobs/{job}/export")[0]) != 404:
    wrong.append(f"the reader gets {status} for the export")
waiting = analyst.must("submit", path)["job"]
if analyst.wait(waiting, 3)["runs"]:
    wrong.append("the group's job ran before its machines were confirmed")
need(len(operator.must("worker", "confirm")["workers"]) == 3, "not all machines wait to be confirmed")
operator.must("worker", "unvouch", 1)
operator.must("worker", "confirm", 2, 3)
operator.must("worker", "confirm", "--all")
if (rights := [(w.get("group"), w.get("vouched", False)) for w in workers().values()]) != [("harbour", False), ("harbour", True), ("harbour", True)]:
    wrong.append(f"the machines are {rights}")
if (state := analyst.wait(waiting, 60)["state"]) != "sealed":
    wrong.append(f"the group's job is {state}")
verdict(not wrong, "; ".join(wrong) or "no right came back by itself, and those that are due were granted again")
