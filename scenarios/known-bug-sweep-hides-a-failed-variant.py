"""One variant of a sweep fails while the other has long to run. The sweep's row, or the list of failed jobs, must show that.
In the control the other variant has ended."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
upload(INTEGERS)
sweep = analyst.fetch("POST", "/sets", {"kind": "sweep", "key": "s", "places": 2})["job"]
trapping = analyst.fetch("POST", "/jobs", integer_order(1, 10, 2) | {"set": sweep, "place": "1", "args": list("220010")})["job"]
need(analyst.wait(trapping, 60)["state"] == "failed", "the variant did not fail")
sound = analyst.fetch("POST", "/jobs", integer_order(2, 10 if CONTROL else 10_000_000, 2) | {"set": sweep, "place": "2"})["job"]
analyst.wait(sound, 60 if CONTROL else 0)
row = analyst.fetch("GET", "/jobs?sets=true")["jobs"][0]
failed = analyst.fetch("GET", "/jobs?sets=true&state=failed")["jobs"] or []
verdict(failed or row.get("failure"), f"the sweep is {row['state']}, with the failure {row.get('failure')}, and {len(failed)} rows are listed as failed")
