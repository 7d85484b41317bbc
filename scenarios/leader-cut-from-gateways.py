"""A leader that no gateway can reach keeps its place, so the whole pool stands still while a sound majority waits.

The gateways are on a network of their own. The route between them and one coordinator, the leader, fails.
The other two coordinators reach each other and both gateways. --control cuts a follower's route instead.
It needs `unshare -rmn`, `nsenter` and `ip`."""
import time

from harness.accounts import analyst
from harness.jobs import submit_wide
from harness.machines import start_fleet
from harness.network import HOSTS, configure, new_network
from harness.nodes import THREE, new_pool
from harness.script import CONTROL, isolate, verdict
from harness.status import leader

isolate()

GATEWAYS = ("g1", "g2")
HOSTS.update({name: f"10.64.0.{1 if name in THREE else 2}{name[1]}" for name in THREE + GATEWAYS})
inside, holder = new_network(*GATEWAYS)
configure(f"ip link add name near type veth peer name far netns {holder}")
for host in ["10.64.0.1", *(HOSTS[name] for name in THREE)]:
    configure(f"ip addr add {host}/24 dev near")
for name in GATEWAYS:
    configure(f"ip addr add {HOSTS[name]}/24 dev far", inside)
configure("ip link set near up")
configure("ip link set far up", inside)
new_pool(gateways=GATEWAYS)
start_fleet("fleet", 'agents = 6\nseed = 1\nshard_time = "20ms"\n')
job = submit_wide(50_000, 3)
time.sleep(5)
before, first = analyst.fetch("GET", f"/jobs/{job}")["accepted"], leader()
victim = next(name for name in THREE if (name == first) != CONTROL)
configure(f"ip route add blackhole {HOSTS[victim]}/32", inside)
began = time.monotonic()
time.sleep(5)
while time.monotonic() - began < 60:
    got = analyst.call("status", job)
    if got.get("accepted", 0) > before:
        verdict(True, f"the pool answered, and the job had moved, {time.monotonic() - began:.0f} s after the cut")
verdict(False, f"60 s after the leader {first} was cut off from the gateways, with all three coordinators up: {got}")
