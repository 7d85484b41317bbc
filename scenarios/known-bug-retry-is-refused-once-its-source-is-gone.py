"""A script submits a job that reads a colleague's shared job, with a key, and the job is made. The script repeats the request, as after a
lost answer or a restart. Meanwhile the colleague has unshared the source (deleting it does the same). The repeat gets 404, a final refusal,
which says that no job was made. So the script never learns of its job, which runs and is sealed.

Promise: docs/api.md, "Submit a job": "Your submissions with one `key` make one job, so send one, and retry freely."

With --control the source stays shared."""
from harness.accounts import Account, analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
reader = Account("reader").create()
reader.fetch("PUT", "/blobs/" + upload(INTEGERS), INTEGERS)
source = analyst.fetch("POST", "/jobs", integer_order(1, 4, 2) | {"outputs": {"v": {"reduce": "files"}}})["job"]
need(analyst.wait(source, 90)["state"] == "sealed", "the source did not seal")
analyst.fetch("PATCH", f"/jobs/{source}", {"share": ["reader"]})
orders = [integer_order(2, 4, 2) | {"sources": [{"job": source}]}, integer_order(3, 4, 2) | {"kept_inputs": {"f": {"job": source, "output": "v"}}}]
made = [reader.fetch("POST", "/jobs", order)["job"] for order in orders]
if not CONTROL:
    analyst.fetch("PATCH", f"/jobs/{source}", {"unshare": ["reader"]})
repeats = [reader.request("POST", "/jobs", order) for order in orders]
need(all(0 < status < 500 for status, _ in repeats), str(repeats))
verdict([answer.get("job") for _, answer in repeats] == made,
        f"the repeats got {[(status, answer.get('error', 'the job')) for status, answer in repeats]}; the jobs are {[reader.wait(job, 30)['state'] for job in made]}")
