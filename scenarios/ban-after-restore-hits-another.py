"""Two machines join a confidential group after a backup, and the operator bans one of them by its id. The pool is restored,
both machines join again, the honest one first, and the operator repeats the ban as the guide says.
The ban should hit the same machine, or be refused. With --control, the backup is taken after both have joined."""
import shutil
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import agent
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, POOL, WORK, Json, need, stop, until, verdict
from harness.status import all_up, workers

ALL = ["c1"]
new_pool(ALL)


def owner(name: str) -> Json:
    return next((w for w in workers().values() if w["owner"] == name), {})


def join(name: str, word: str) -> None:
    agent(name, "--invitation", word, "--slots", 1)
    need(until(20, lambda: owner(name).get("connected")), f"{name} did not join")


words = {name: operator.must("invite", "create", name, "--group", "secret")["invitation"] for name in ("first", "second", "stolen", "honest")}
for name in ("first", "second"):
    join(name, words[name])
if not CONTROL:
    operator.must("backup", "pool.backup")
for name in ("stolen", "honest"):
    join(name, words[name])
if CONTROL:
    operator.must("backup", "pool.backup")
banned = owner("stolen")["id"]
operator.must("worker", "ban", banned)
print("the audit log says:", operator.must("audit-log")["entries"][-1]["action"])

time.sleep(2)
for name in ("stolen", "honest", *ALL):  # both laptops are off for the night
    stop(name)
shutil.rmtree(data("c1"))
operator.restore("pool.backup", "--config", POOL / "c1", "--data", data("c1"))
start(*ALL)
operator.must("recover", "--config", POOL / "c1")
need(all_up(1), "the restored pool did not start")
analyst.reissue()
operator.must("worker", "confirm", "--all")
for name in ("honest", "stolen"):
    agent(name, "--slots", 1, "--invitation", operator.must("invite", "create", name, "--group", "secret")["invitation"])
    need(until(30, lambda: owner(name).get("connected") or owner(name).get("standing") == "banned"), f"{name} did not come back")
answer = operator.call("worker", "ban", banned)
if answer["exit"]:
    verdict(True, f"the repeated ban was refused: {answer.get('error')}")
if answer["owner"] == "stolen":
    verdict(True, "the repeated ban hit the same machine")

path = integer_job("confidential", input_bytes=4096)
path.write_text('group = "secret"\n' + path.read_text())
job = analyst.call("submit", path, "--wait", timeout=40)
secret = (WORK / "confidential.bin").read_bytes()
leaked = any(f.is_file() and secret in f.read_bytes() for f in (WORK / "stolen").rglob("*"))
verdict(False, f"`worker ban {banned}` banned the machine of {answer['owner']!r}. The one that had been banned is worker {owner('stolen').get('id')}, "
        f"{owner('stolen').get('standing')}, and {'has' if leaked else 'has not'} fetched the input of a new confidential job ({job.get('state')})")
