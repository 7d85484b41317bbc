"""A sweep's sealed variant is extended, and the extension is cancelled. The requests that the web page makes must still lead to the sealed
job, through the sweep or through a search for its id. In the control nothing is extended."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, kill, need, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
upload(INTEGERS)
sweep = analyst.fetch("POST", "/sets", {"kind": "sweep", "key": "s", "places": 1})["job"]
variant = analyst.fetch("POST", "/jobs", integer_order(1, 10, 2) | {"set": sweep, "place": "1"})["job"]
need(analyst.wait(variant, 60)["state"] == "sealed", "the variant did not seal")
kill("fleet")
if not CONTROL:
    analyst.insist("job", "cancel", analyst.fetch("POST", f"/jobs/{variant}/extend", {"shards": 20})["job"])
found = analyst.fetch("GET", f"/jobs?search={variant}&sets=true&limit=25")["jobs"] or []
members = analyst.fetch("GET", "/jobs/" + sweep)["members"]
shown = [job["job"] for job in found + members["jobs"] + members.get("earlier", [])]
verdict(variant in shown, f"the sealed variant is {variant}, and the search and the sweep show {shown}")
