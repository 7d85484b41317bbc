"""A sealed job's crate is damaged in the bucket, and the pool starts `lost files of JOB`. The coordinator is restarted before that ends. The pool then cancels
and deletes the mender, with its work, and starts no other. `doctor` is silent and the files stay lost, until somebody's read fails again.

Promise: docs/bulk-data.md: if every disk has lost a crate, "The pool starts a job called `lost files of JOB` ... It hands its files over and deletes itself" (K8).

Cause: internal/coordinator/crates.go, dismissNeedlessMenders, takes "not known to be missing" for "found". A new process takes each listed
object for sound (objects/inventory.go, beginListing), and nothing scrubs a bucket.

With --control there is no restart. --three restarts three coordinators in turn. --disks has no bucket: the mender's work is dropped, but the scrub starts another."""
import sys
import time

from harness.accounts import analyst, operator
from harness.bucket import Bucket, use_bucket
from harness.jobs import countdown_kernel, upload
from harness.machines import agent, volunteers
from harness.nodes import THREE, boot, data, init, start
from harness.script import CONTROL, kill, need, stop, until, verdict
from harness.status import all_up, complaints, leader


def menders() -> list[str]:
    return [j["job"] for j in analyst.fetch("GET", "/jobs")["jobs"] if j.get("name", "").startswith("lost files")]


def spoilt(content: bytes) -> bytes:
    return content[:len(content) // 2] + bytes(64) + content[len(content) // 2 + 64:]


names, disks = THREE if "--three" in sys.argv else ["c1"], "--disks" in sys.argv
init(names)
if not disks:
    use_bucket(*names)
boot(names)
volunteers(3)
source = analyst.fetch("POST", "/jobs", {"kernel": upload(countdown_kernel(1, 10000)), "seed": 1, "shards": 8, "limits": {"memory": "64MiB"}, "outputs": {"v": {"reduce": "files"}}})["job"]
need(analyst.wait(source, 90)["state"] == "sealed", "the source did not seal")
stop("a0", "a1", "a2")  # so that the mender takes a while
if disks:
    crates = [p for n in names for p in data(n).rglob("*") if p.is_file() and "objects" in str(p) and p.stat().st_size > 70000]
    for p in crates:
        p.chmod(0o600)
        p.write_bytes(spoilt(p.read_bytes()))
else:
    crates = [key for key, content in Bucket.objects.items() if len(content) > 70000][:1]
    for key in crates:
        Bucket.objects[key] = spoilt(Bucket.objects[key])
need(crates, "no crate was found")
need(analyst.call("outputs", source, "--files", "first")["exit"] != 0, "the files are sound")
first = need(until(60, menders), "no mender started")
print("mender", first, complaints())
for led in [] if CONTROL else names:
    stop(led)
    time.sleep(3)
    start(led)
    need(all_up(len(names)), "the pool did not come back")
    print(led, "->", leader())
seen = []
for _ in range(15):
    seen.append(menders())
    time.sleep(1)
print(seen, complaints())
for i in range(3):
    agent(f"a{i}", "--slots", 1)
time.sleep(30)
until(60, lambda: not menders())
left, said = menders(), complaints()
answer = analyst.call("outputs", source, "--files", "second")
verdict(answer["exit"] == 0 and (not disks or seen[-1] == first), f"mender {first}, then {seen[-1]}; well after the machines came back: menders {left}, doctor {said}, outputs --files: {answer.get('error', 'ok')}")
