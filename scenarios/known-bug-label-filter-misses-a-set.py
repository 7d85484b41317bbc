"""A study has the label `coast`, which `job list` shows in its row. `job list --label coast` finds nothing: neither the study nor its job.

Promise: docs/jobs.md: `job label JOB L` "changes what it is found by", and a set's "id goes wherever a job's does".

--control labels the study's job."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.nodes import new_pool
from harness.script import CONTROL, verdict

new_pool(["c1"])
upload(INTEGERS)
study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "s", "places": 1})["job"]
job = analyst.fetch("POST", "/jobs", integer_order(1, 8, 4) | {"set": study, "place": "years"})["job"]
analyst.must("job", "label", job if CONTROL else study, "coast")
found = analyst.must("job", "list", "--label", "coast")["jobs"]
verdict(found, f"job list --label coast gives {len(found)} rows")
