"""A script runs a study of one place, in which it submits a longer job after each round. The analyst cancels the study during the first
round. The script's next job is taken all the same, and the cancelled study runs again.

Promise: docs/jobs.md, "Studies and sweeps as one": `job cancel` "cancels all its unfinished jobs, and refuses any more until the study is
run again".

With --control the study is opened with no number of places."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

new_pool(["c1"])
upload(INTEGERS)
study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "river", "places": 0 if CONTROL else 1})["job"]
analyst.fetch("POST", "/jobs", integer_order(1, 1000, 2) | {"set": study, "place": "years"})
need(analyst.insist("job", "cancel", study)["state"] == "cancelled", "the study was not cancelled")
status, answer = analyst.request("POST", "/jobs", integer_order(2, 2000, 2) | {"set": study, "place": "years"})
need(0 < status < 500, str(answer))
verdict(status != 200, f"after the cancellation a new job got {status}, and the study is {analyst.fetch('GET', '/jobs/' + study)['state']}")
