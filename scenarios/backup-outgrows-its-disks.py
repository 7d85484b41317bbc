"""Three coordinators have equal disks (300 MiB of tmpfs, so this needs root and `unshare`). A job of large values is paused, and other
jobs' inputs fill the rest. The backup succeeds. All disks are then lost, and the backup should restore onto an empty one of the same size.
With --control the paused job is left out, and inputs alone fill the disks."""
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, boot, data, etc, init, start_apart
from harness.script import CONTROL, isolate, need, new_disk, stop, until, verdict
from harness.status import all_up, members

isolate()

init()
for host in THREE:
    new_disk(data(host), 300)
boot(apart=True)
if not CONTROL:
    volunteers(3)
    job = analyst.must("submit", integer_job("maps", shards=400, values=100_000))["job"]
    need(until(60, lambda: analyst.call("status", job).get("accepted", 0) > 55), "the job does not run")
    analyst.must("job", "pause", job)
    stop("a0", "a1", "a2")
seed = 1
for mib in (16, 4, 1):
    while analyst.call("submit", integer_job("other", shards=1, input_bytes=mib << 20, seed=(seed := seed + 1)))["exit"] == 0:
        time.sleep(0.3)
print("MiB of objects on each disk:", [m["disk"]["object_bytes"] >> 20 for m in members()], "and in the backup:", operator.must("backup", "pool.backup")["bytes"] >> 20)
for host in THREE:
    stop(host)
    new_disk(data(host), 300)
restored = operator.call("restore", "pool.backup", "--config", etc("c1"), "--data", data("c1"))
if restored["exit"]:
    verdict(False, f"on an empty disk of the same size: {restored.get('error')}")
operator.use(restored["token"])
start_apart(*THREE)
operator.must("recover", "--config", etc("c1"))
verdict(all_up(3, 40), "the restored pool has all three coordinators")
