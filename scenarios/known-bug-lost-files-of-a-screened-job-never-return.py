"""A paired job has ended as `screened`. It keeps files, and has a wide sum. The pool's only disk then loses two of its objects: its
first crate, and the sum of its last shard. The pool starts `lost files of JOB`, which runs the crate's shards again, and then waits for
ever for the lost sum. So the files never come back, though any machine could make both again.
Its status says that the pool "runs those shards again", but nothing runs. Only sealing the job, which runs every shard anew, ends it.

docs/bulk-data.md: if "every disk has lost a crate of a job that has its result", "the pool starts a job called `lost files of JOB`, which
runs only those shards and their neighbours. It hands its files over and deletes itself".

--control loses only the crate."""
from harness.accounts import analyst
from harness.jobs import FLOATS, upload
from harness.machines import start_fleet
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, need, stop, until, verdict
from harness.status import all_up

new_pool(["c1"])
start_fleet("fleet", 'agents = 8\nseed = 1\nshard_time = "300ms"\n')
outputs = {"a": {"reduce": "files"}, "b": {"type": "f64", "length": 20000, "reduce": "sum"}}
order = {"kernel": upload(FLOATS), "seed": 1, "shards": 40, "args": ["2", "20000", "20000", "0", "0"], "outputs": outputs, "assurance": "paired"}
job = analyst.fetch("POST", "/jobs", order)["job"]
need(analyst.wait(job, 90)["state"] == "screened", "the job did not end")
link = analyst.connect()
link.request("GET", f"/api/v1/jobs/{job}/kept/a/digests", headers={"Authorization": "Bearer " + analyst.token()})
listing = link.getresponse().read()
hashes = [listing[at:at + 32] for at in range(0, len(listing), 40)]

stop("c1")
objects = {path: path.read_bytes() for path in (data("c1") / "objects").iterdir() if path.is_file()}
ZSTANDARD = bytes.fromhex("28b52ffd")
crates = need([path for path, content in objects.items() if hashes[0] in content and not content.startswith(ZSTANDARD)], "no crate has the first file")
elsewhere = need([name for name in hashes if not any(name in objects[crate] for crate in crates)], "one crate has all the files")[-1]
sums = need([path for path, content in objects.items() if elsewhere in content and content.startswith(ZSTANDARD)], "no object has the last sum")
for path in crates + ([] if CONTROL else sums):
    path.unlink()
start("c1")
need(all_up(1), "the pool did not come back")
back = until(100, lambda: analyst.request("GET", f"/jobs/{job}/kept/a/0")[0] == 200)
others = [{key: row.get(key) for key in ("name", "state", "accepted", "shards", "waiting", "failure")} for row in analyst.fetch("GET", "/jobs")["jobs"] if row["job"] != job]
verdict(back, "the files are back" if back else f"after 100 s the first file is still lost, beside 8 idle machines: {others}")
