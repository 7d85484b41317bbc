"""The leader's host loses large frames, to and from everybody. It must give way, so that a job can be submitted.

The servers' network has jumbo frames. c1's switch port loses that setting, so its frames of over 2,000 bytes are lost.
--control has another coordinator lead. --busy has a job running. --gateway-only spares the links between coordinators, and --peers-only that to the gateway.
--firewall is another fault: c1's host lets in no new connection, and keeps the open ones.
--cut-from-two is a third: c1 leads five, but cannot reach c2 and c3, and the disk of c4 has no room for objects.
It needs `unshare -rmn`, `nsenter`, `ip` and `tc`."""
import json
import os
import shutil
import sys
import time

from harness.accounts import analyst, operator
from harness.jobs import WIDE, submit_wide
from harness.machines import start_fleet
from harness.network import HOSTS, configure, jumbo_networks
from harness.nodes import THREE, arrange_lead, data, new_pool
from harness.script import CONTROL, WORK, isolate, log_of, new_disk, verdict
from harness.status import leader

FIVE = "--cut-from-two" in sys.argv

isolate()

inside, outside = jumbo_networks()
configure("ip addr add 10.64.0.3/24 dev near0")
configure("ip route add 10.64.0.3 via 10.64.2.1", outside)
names = [*THREE, "c4", "c5"] if FIVE else list(THREE)
if FIVE:
    HOSTS["c2"] = HOSTS["c3"] = "10.64.0.3"
    for name in names:
        new_disk(data(name), 320)
new_pool(names)
start_fleet("fleet", 'agents = 12\nseed = 1\nshard_time = "20ms"\n')
arrange_lead("c1", not CONTROL)
assert analyst.wait(submit_wide(4, 3), 60)["state"] == "sealed"
if "--busy" in sys.argv:
    submit_wide(500_000, 682)
time.sleep(3)
assert (leader() == "c1") != CONTROL
(WORK / "k.wasm").write_bytes(WIDE)
(WORK / "data").write_bytes(os.urandom(100_000))
(WORK / "job.toml").write_text('kernel = "k.wasm"\nseed = 1\nshards = 4\nargs = ["3", "99"]\n[inputs]\ndata = "data"\n' + "".join(
    f'[outputs.{name}]\ntype = "{kind}"\nreduce = "{how}"\nlength = {length}\n'
    for name, kind, how, length in (("each", "i64", "concat", 1), ("loss", "f64", "sum", 1), ("sums", "i64", "sum", 4), ("wide", "i64", "sum", 3))))
devices = [("far1", inside), ("near1", outside)] * ("--peers-only" not in sys.argv) + [("far0", inside), ("near0", [])] * ("--gateway-only" not in sys.argv)
if FIVE:
    devices = []
    configure(f"fallocate -l {shutil.disk_usage(data('c4')).free - (30 << 20)} {data('c4')}/filler")
    configure("ip route add blackhole 10.64.0.3/32", inside)
for device, where in devices:
    if "--firewall" not in sys.argv:
        configure(f"tc qdisc add dev {device} root tbf rate 1gbit burst 2000 limit 1m", where)
    elif device.startswith("near"):  # drops each SYN on its way to c1
        for words in ("qdisc add dev % root handle 1: htb", "class add dev % parent 1: classid 1:2 htb rate 1mbit", "qdisc add dev % parent 1:2 tbf rate 1mbit burst 40 limit 1",
                      "filter add dev % parent 1: protocol ip u32 match ip protocol 6 0xff match u8 0x02 0x12 at 33 flowid 1:2"):
            configure("tc " + words.replace("%", device), where)
began, tries = time.monotonic(), []
while time.monotonic() - began < 120:
    tries.append(analyst.call("submit", "job.toml", timeout=200))
    job, deadline = tries[-1].get("job"), time.monotonic() + 40
    while job and tries[-1].get("state") != "sealed" and time.monotonic() < deadline:
        tries[-1] = analyst.call("status", job)
        time.sleep(0.3)
    if tries[-1].get("state") == "sealed":
        verdict(True, f"{time.monotonic() - began:.0f} s after the fault, {leader()} leads and a new job is sealed")
leaders = [json.loads(line)["leader"] for line in log_of("c1").splitlines() if '"new leader"' in line]
verdict(False, f"{len(tries)} submissions in {time.monotonic() - began:.0f} s failed, and {leaders[-1]} still leads. The last: {tries[-1]}. "
        f"doctor: {str(operator.call('doctor'))[:300]}")
