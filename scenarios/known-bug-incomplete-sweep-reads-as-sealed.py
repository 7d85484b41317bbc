"""A reviewer is given only the sealed variant of a sweep whose other variant has failed. To them the sweep is sealed and 100% done,
with no word that they see only a part of it.

With --control the whole sweep is shared."""
from harness.accounts import Account, analyst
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
reviewer = Account("reviewer").create()
analyst.insist("job", "share", sweep if CONTROL else sound, "reviewer")
seen = reviewer.fetch("GET", f"/jobs/{sweep}")
verdict(seen["state"] != "sealed" or "partial" in seen["members"], f"to its reviewer the sweep is {seen['state']}, and {seen['members']['done']:.0%} done")
