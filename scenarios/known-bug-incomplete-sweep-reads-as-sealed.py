"""One of a sweep's two variants fails, and the analyst deletes it. The sweep must not then pass for sealed.
In the control the failed variant stays."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
upload(INTEGERS)
sweep = analyst.fetch("POST", "/sets", {"kind": "sweep", "key": "s", "places": 2})["job"]
sound = analyst.fetch("POST", "/jobs", integer_order(1, 10, 2) | {"set": sweep, "place": "1"})["job"]
trapping = analyst.fetch("POST", "/jobs", integer_order(2, 10, 2) | {"set": sweep, "place": "2", "args": list("220010")})["job"]
need([analyst.wait(job, 60)["state"] for job in (sound, trapping)] == ["sealed", "failed"], "the variants did not end as planned")
if not CONTROL:
    analyst.insist("job", "delete", trapping)
waited = analyst.call("wait", sweep, timeout=10)
verdict(waited["exit"] != 0, f"with one variant of two, the sweep is {waited.get('state')}, and wait exits with {waited['exit']}")
