"""A leader whose heartbeats arrive, but whose entries do not, keeps its place while nothing is committed.

The coordinators' network has jumbo frames. On the way from c1, the leader, to the other coordinators, frames of over 2,000 bytes are
lost, as after a switch has lost that setting. --control has another coordinator lead. It needs `unshare -rmn`, `nsenter`, `ip` and `tc`."""
import time

from harness.accounts import analyst
from harness.jobs import submit_wide
from harness.machines import start_fleet
from harness.network import configure, jumbo_networks
from harness.nodes import arrange_lead, new_pool
from harness.script import CONTROL, isolate, verdict
from harness.status import doctor, leader

isolate()

inside, outside = jumbo_networks()
new_pool()
start_fleet("fleet", 'agents = 12\nseed = 1\nshard_time = "20ms"\n')
arrange_lead("c1", not CONTROL)
job = submit_wide(500_000, 682)
time.sleep(3)
assert (leader() == "c1") != CONTROL
configure("tc qdisc add dev far0 root tbf rate 1gbit burst 2000 limit 1m", inside)
began = time.monotonic()
time.sleep(3)
before = analyst.fetch("GET", f"/jobs/{job}")["accepted"]
while time.monotonic() - began < 60:
    status, got = analyst.request("PATCH", f"/jobs/{job}", {"priority": 1}, timeout=3)
    if status == 200 and got["accepted"] > before:
        verdict(True, f"{time.monotonic() - began:.0f} s after the fault, {leader()} leads and the job moves")
    time.sleep(0.5)
verdict(False, f"nothing has been committed for 60 s, and {leader()} still leads. doctor says: {doctor()['progress']}")
