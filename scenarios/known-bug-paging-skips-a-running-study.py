"""An analyst pages through `job list`. A study that would be on the second page submits its next job between the two requests, as a running
study does by itself. It is then on neither page, so a script that lists everything misses a study that existed all along.

Promise: docs/api.md: `GET /jobs` "lists `jobs` ... pass its `next` as `after` for more. `sets=true` gives one row for each set".

With --control the study's next job comes after the last page."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.nodes import new_pool
from harness.script import CONTROL, verdict

new_pool(["c1"])
upload(INTEGERS)
study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "river"})["job"]
analyst.fetch("POST", "/jobs", integer_order(1, 4, 2) | {"set": study, "place": "floods"})
singles = [analyst.fetch("POST", "/jobs", integer_order(seed, 4, 2))["job"] for seed in range(10, 70)]
page = analyst.insist("job", "list")
listed = [row["job"] for row in page["jobs"]]
if not CONTROL:
    analyst.fetch("POST", "/jobs", integer_order(2, 4, 2) | {"set": study, "place": "years"})
while page.get("next") and len(listed) < 500:
    page = analyst.insist("job", "list", "--after", page["next"])
    listed += [row["job"] for row in page["jobs"]]
verdict(sorted(listed) == sorted([study, *singles]), f"the pages have {len(listed)} of 61 rows, and the study {listed.count(study)} times")
