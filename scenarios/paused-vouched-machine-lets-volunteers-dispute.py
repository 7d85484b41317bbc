"""A pool has two vouched machines and six volunteers. A job with `vouched = true` is sealed with the right hash. Later the volunteers
go wrong alike. The operator retires one vouched machine with a ban, while the other is paused for half a minute.
A vouched machine is left, so the volunteers must not get the sound job disputed.
--control does not pause it."""
import json
import time

from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet, invite, join
from harness.script import CONTROL, WORK, need, until, verdict
from harness.status import reaches, workers
from harness.up import up

HONEST_FOR = 25
up()
old, (retired,) = fleet("old", "agents = 1\nseed = 1\nslots = [4]\n")
need("error" not in operator.call("worker", "vouch", retired), "could not vouch")
fleet("others", f'agents = 6\nseed = 3\n[[liars]]\nkind = "always"\nshare = 1.0\nafter = "{HONEST_FOR}s"\n')
began = time.monotonic()
path = float_job("first", 100, more="vouched = true")
first = need(reaches(submit(path), ["sealed"], HONEST_FOR - 3), "the job did not seal while all were honest")
need(first["vouched"] and first["result_hash"] == analyst.call("run", path)["result_hash"], "the job is not sound")

join("own", invite("own", "--vouched"))
own = need(until(40, lambda: next((w["id"] for w in workers().values() if w["owner"] == "own" and w.get("slots")), None)), "the machine did not start")
if not CONTROL:
    need("error" not in (said := analyst.call("agent", "pause", "--dir", WORK / "own")), f"pause: {said}")
time.sleep(max(13, began + HONEST_FOR + 1 - time.monotonic()))
need("error" not in operator.call("worker", "ban", retired), "could not ban")
time.sleep(15)
print("the vouched machine that is left:", workers()[own])
analyst.call("agent", "resume", "--dir", WORK / "own")
time.sleep(15)
now = analyst.call("status", first["job"])
need(now["runs"] > first["runs"], "no block was run again")
print("standings:", [w["standing"] for w in workers().values()])
print("export:", analyst.call("export", first["job"], "-o", "again.zip").get("error", "works"))
verdict("dispute" not in now, f"the sound job is {'DISPUTED for good: ' + json.dumps(now['dispute']) if 'dispute' in now else 'not disputed'}")
