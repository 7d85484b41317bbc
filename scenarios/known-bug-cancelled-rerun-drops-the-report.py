"""A sealed study has a report. Its analyst starts it again, and cancels that. The study must still have its report.
In the control it is not started again."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
upload(INTEGERS)
RIVER = {"kind": "study", "key": "river", "places": 1}
study = analyst.fetch("POST", "/sets", RIVER)["job"]
analyst.fetch("POST", "/jobs", integer_order(1, 10, 2) | {"set": study, "place": "years"})
need(analyst.wait(study, 60)["state"] == "sealed", "the study did not seal")
analyst.fetch("PUT", f"/jobs/{study}/report", b"<!doctype html><title>The river</title>")
if not CONTROL:
    analyst.fetch("POST", "/sets", RIVER)
    analyst.insist("job", "cancel", study)
status, answer = analyst.request("GET", f"/jobs/{study}/report?raw=true")
verdict(status == 200, f"the report gives {status} {answer}")
