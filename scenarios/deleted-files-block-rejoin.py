"""A coordinator that was down while a job was deleted never comes back, since that job's files fill its disk.

Three coordinators have equal disks, with nothing else on them. A job has a large input. One coordinator is stopped.
The job is deleted, and other jobs' results take a part of the room that it had. The coordinator is started again.
--control deletes the job before the coordinator is stopped. It needs `unshare -rmn`, and 4 GiB of memory."""
import random
import subprocess
import time

from harness.accounts import analyst
from harness.jobs import submit_wide
from harness.machines import start_fleet
from harness.nodes import THREE, data, new_pool, start
from harness.script import CONTROL, isolate, kill, log_of, new_disk, verdict
from harness.status import doctor, leader

isolate()


def mib(name: str, pattern: str = "*") -> int:
    """What some of a coordinator's folders take of its disk."""
    paths = list(data(name).glob(pattern))
    return int(subprocess.run(["du", "-smc", *paths], capture_output=True, text=True).stdout.split()[-2]) if paths else 0


for name in THREE:
    new_disk(data(name), 1000)
new_pool()
start_fleet("fleet", 'agents = 8\nseed = 1\nshard_time = "1ms"\n')
large = [submit_wide(1, 1, random.randbytes(200 << 20), group="nobody") for _ in range(4)]
for job in large:
    analyst.fetch("POST", f"/jobs/{job}/cancel")
away = next(name for name in THREE if name != leader())
deadline = time.monotonic() + 60
while mib(away, "objects") < 800 and time.monotonic() < deadline:
    time.sleep(0.5)
print("with the large inputs:", doctor()["storage"], flush=True)
if not CONTROL:
    kill(away)
for job in large:
    analyst.fetch("DELETE", f"/jobs/{job}")
time.sleep(4)
if CONTROL:
    kill(away)
for _ in range(7):
    got = analyst.wait(submit_wide(1024, 7000), 60)
    assert got["state"] == "sealed", got
time.sleep(12)  # for the log to be compacted
first = leader()
print(f"the leader has {mib(first)} MiB of 1,000 in use: {mib(first, 'store-*')} of store, {mib(first, 'objects')} of objects", flush=True)
start(away)
began = time.monotonic()
while time.monotonic() - began < 90:
    time.sleep(2)
    if "all 3 are up" in (said := doctor()["coordinators"]):
        verdict(True, f"{away} was back after {time.monotonic() - began:.0f} s")
tries = log_of(away).count("no room for a snapshot")
verdict(False, f"{away} is not back after 90 s ({said}). It keeps {mib(away, 'objects')} MiB of deleted jobs' files, "
        f"and has said {tries} times that it has no room for a snapshot")
