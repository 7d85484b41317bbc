"""A study of three places is opened and shared with a reviewer. Its first job fails, and the analyst deletes that job before submitting a
mended one. That deletes the whole study in silence: its id is a 404, the next job is refused, and opening it again gives another set,
which the reviewer cannot see.

Promise: docs/api.md, "Sets": "Your requests with one `kind` and `key` give one set", and "A set is `running` until it has as many jobs as
its `places` says". docs/jobs.md: `job delete JOB` "removes a job that has ended, and the files that no other job uses".

With --control the failed job is not deleted."""
from harness.accounts import Account, analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
reviewer = Account("reviewer").create()
upload(INTEGERS)
study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "river", "places": 3})["job"]
analyst.fetch("PATCH", f"/jobs/{study}", {"share": ["reviewer"]})
place = {"set": study, "place": "floods"}
first = analyst.fetch("POST", "/jobs", integer_order(1, 4, 2) | place | {"args": ["2", "2", "0", "0", "1", "0"]})["job"]
need(analyst.wait(first, 90)["state"] == "failed", "the first job did not fail")
if not CONTROL:
    analyst.insist("job", "delete", first)
status, answer = analyst.request("POST", "/jobs", integer_order(2, 4, 2) | place)
need(0 < status < 500, str(answer))
seen = reviewer.request("GET", f"/jobs/{study}")[0]
verdict(status == 200 and seen == 200, f"the study's next job got {status} {answer.get('error', '')}; its reviewer gets {seen}")
