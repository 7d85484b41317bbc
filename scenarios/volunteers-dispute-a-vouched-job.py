"""A job with `vouched = true` is sealed with the right hash. Later the pool's six volunteers go wrong alike, and the operator
bans one, so its blocks are run again. Each still has its vouched vote, which no number of volunteers may overrule.
So the job must not be marked as disputed. Three honest volunteers then join, so that the recheck can end.
--control leaves the six volunteers honest."""
import json
import time

from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet
from harness.script import CONTROL, need, verdict
from harness.status import reaches, workers
from harness.up import up

HONEST_FOR = 15
up()
_, (own,) = fleet("own", "agents = 1\nseed = 1\nslots = [4]\n")
need("error" not in operator.call("worker", "vouch", own), "could not vouch")
_, others = fleet("others", "agents = 6\nseed = 3\n" + ("" if CONTROL else f'[[liars]]\nkind = "always"\nshare = 1.0\nafter = "{HONEST_FOR}s"\n'))
began = time.monotonic()

path = float_job("first", 300, more="vouched = true")
first = need(reaches(submit(path), ["sealed"], HONEST_FOR - 3), "the first job did not seal while all were honest")
need(first["vouched"] and first["result_hash"] == analyst.call("run", path)["result_hash"], "the first job is not sound")
need("error" not in analyst.call("export", first["job"], "-o", "first.zip"), "no export")
reads = f'vouched = true\n[inputs]\nfirst = {{ result = "{first["result_hash"]}", export = "first.zip" }}'
time.sleep(max(0, began + HONEST_FOR + 1 - time.monotonic()))

need("error" not in operator.call("worker", "ban", others[0]), "could not ban")
time.sleep(5)
fleet("honest", "agents = 3\nseed = 2\n")
time.sleep(5)

now, machines = analyst.call("status", first["job"]), workers()
need(machines[own]["vouched"] and not machines[own].get("verdicts"), "the vouched machine lost its standing")
need(now["runs"] > first["runs"], "no block of the first job was run again")
print(f"{sum(w['standing'] == 'caught' for w in machines.values())} volunteers are caught. The vouched machine is {machines[own]['standing']}.")
print("replay:", analyst.call("replay", "first.zip").get("result_hash") == first["result_hash"] and "the same hash")
print("export:", analyst.call("export", first["job"], "-o", "again.zip").get("error", "works"))
print("a job that reads it:", analyst.call("submit", float_job("reader", 1, seed=3, more=reads)).get("error", "is taken"))
verdict("dispute" not in now, f"the sound job with vouched votes is {'DISPUTED for good: ' + json.dumps(now['dispute']) if 'dispute' in now else 'not disputed'}")
