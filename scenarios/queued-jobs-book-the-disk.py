"""The coordinators have disks of 256 MiB, and the volunteers are away. One analyst queues a sweep, and then ever smaller jobs, until even a tiny one is refused.
Another's job must still be accepted. Once the volunteers are back, the sweep must advance evenly, and all jobs must end with no operator.
In the control the first analyst stops after three jobs of each size. Needs unshare."""
import time

from harness.accounts import Account, analyst
from harness.jobs import offer
from harness.script import CONTROL, isolate, need, verdict
from harness.status import complaints
from harness.up import free_mib, up

isolate()
MAXIMA = {"length": 4000, "reduce": "max"}


def queue(shards: int, abreast: bool = False) -> list[str]:
    jobs: list[str] = []
    while not (CONTROL and len(jobs) == 3) and "job" in (answer := offer(analyst, shards, 4000, MAXIMA, abreast=abreast)):
        jobs.append(answer["job"])
    return jobs


nodes = up("--agents", 3, disk_mib=256)
other = Account("other").create()
agents = [n["data"] for n in nodes.values() if n["role"] == "agent"]
for agent in agents:
    analyst.call("agent", "pause", "--dir", agent)
sweep = need(queue(256, abreast=True), "no job was accepted")
jobs = sweep + queue(16) + queue(1)
small = offer(other, 50, 4000, MAXIMA)
if "job" not in small:
    verdict(False, f"beside {len(jobs)} queued jobs, and with {free_mib('c1'):.0f} MiB free, another analyst gets: {small.get('error')}")
for agent in agents:
    analyst.call("agent", "resume", "--dir", agent)
last, moved, slowest = None, time.monotonic(), None
while time.monotonic() - moved < 90:
    states = [analyst.request("GET", "/jobs/" + j)[1] for j in jobs] + [other.request("GET", "/jobs/" + small["job"])[1]]
    if (now := [s.get("accepted", 0) for s in states]) != last:
        last, moved = now, time.monotonic()
    if slowest is None and max(now[:len(sweep)]) >= 128:
        slowest = min(now[:len(sweep)])
    if not (left := [s for s in states if s.get("state") != "sealed"]):
        break
    time.sleep(0.3)
verdict(not left and slowest is not None and slowest >= 32, f"{len(left)} of {len(states)} jobs have not ended {[(s.get('accepted'), s.get('waiting')) for s in left[:3]]}, with {free_mib('c1'):.0f} MiB free; "
        f"when the first of {len(sweep)} variants had 128 shards, the last had {slowest}; doctor: {complaints()}")
