"""An analyst with a quota of 25 MB has filled most of it with a sealed job's rows, whose size was not declared. Extending it by one shard stores
those rows again, so that must be refused or wait. In the control the job declares its size."""
from harness.accounts import analyst, operator
from harness.jobs import offer
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, until, verdict

SHARDS, ROWS, QUOTA = 100, 10_000, 25_000_000


def stored() -> int:
    return sum(account.get("stored_bytes", 0) for account in operator.fetch("GET", "/accounts")["accounts"])


new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
base = offer(analyst, SHARDS, ROWS, {"length": 1, "reduce": "concat"}, f"?concat_bytes={8 * ROWS}" if CONTROL else "")
need("job" in base and analyst.wait(base["job"], 90)["state"] == "sealed", f"the first job did not seal: {base}")
need(until(30, lambda: stored() < QUOTA), f"the first job stores {stored()} bytes")
operator.fetch("PATCH", "/accounts/analyst", {"quota_bytes": QUOTA})
status, longer = analyst.request("POST", f"/jobs/{base['job']}/extend", {"shards": SHARDS + 1})
if status == 200:
    analyst.wait(longer["job"], 30)
verdict(until(10, lambda: stored() <= QUOTA), f"the extension got {status}, and the analyst stores {stored()} bytes on a quota of {QUOTA}")
