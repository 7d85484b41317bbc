"""One analyst shares a job that keeps files. A colleague's sweep reads them, and is sealed. The owner then unshares the job. `stop` and
`job extend` on a single variant are now refused: "it reads the files of job ..., which is no longer shared with you". But `sweep stop`
makes those same new jobs for every variant, as often as the colleague likes. The pool hands the owner's files to volunteers again for
them, and seals new results from them.

Promise: docs/job-file.md, "Files": "The earlier job must be yours or shared with you". docs/security.md, "Revocation": a share stops
"Before the change is confirmed".

With --control the colleague stops each variant by itself."""
from harness.accounts import Account, analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, WORK, need, verdict

new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
colleague = Account("colleague").create()
upload(INTEGERS)
source = analyst.fetch("POST", "/jobs", integer_order(1, 16, 8) | {"outputs": {"v": {"reduce": "files"}}})["job"]
need(analyst.wait(source, 90)["state"] == "sealed", "the source did not seal")
analyst.insist("job", "share", source, "colleague")

(WORK / "reader.wasm").write_bytes(INTEGERS.replace(b"vcdata", b"vcf/12"))  # it reads /in/f/12 in place of /in/data
(WORK / "reader.toml").write_text(f"""kernel = "reader.wasm"
seed = 1
shards = 8
args = ["2", "2", "0", "{{turns}}", "0", "1"]
inputs.f = {{ job = "{source}", output = "v" }}
outputs.v = {{ type = "i64", length = 2, reduce = "sum" }}
sweep.turns = [1, 2]
""")
variants = [variant["job"] for variant in colleague.insist("sweep", "submit", "reader.toml", "--id", "s")["variants"]]
need(all(colleague.wait(job, 90)["state"] == "sealed" for job in variants), "the sweep did not seal")
analyst.insist("job", "unshare", source, "colleague")
need(colleague.request("GET", f"/jobs/{source}")[0] == 404, "the source is still shared")

answers = [colleague.call("stop", job, "--shards", 5) for job in variants] if CONTROL else [colleague.call("sweep", "stop", "s", "--shards", 5)]
need("unavailable" not in str(answers), str(answers))
new = [colleague.wait(job["job"], 60)["state"] for job in colleague.fetch("GET", "/jobs")["jobs"] if job["job"] not in variants]
verdict("sealed" not in new, f"the stop said {answers[0].get('error', 'nothing')!r}. New jobs on the unshared files: {new}")
