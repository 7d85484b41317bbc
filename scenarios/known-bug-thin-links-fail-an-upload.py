"""The links between coordinators carry 40 kB a second, and an analyst submits a job with an input of 4 MB. That should take four minutes.
In the control they carry 200 kB a second."""
import subprocess

from harness.accounts import analyst
from harness.jobs import integer_job
from harness.network import configure, jumbo_networks
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, TIDEPOOL, isolate, verdict

isolate()
inside, _ = jumbo_networks()
LINKS = (("far0", inside), ("near0", None), ("lo", None))
for link, network in LINKS:
    configure(f"ip link set {link} mtu 1500", network)
new_pool()
for link, network in LINKS:
    configure(f"tc qdisc add dev {link} root tbf rate {1600 if CONTROL else 320}kbit burst 4kb latency 100ms", network)
done = subprocess.run(["timeout", "450", TIDEPOOL, "submit", integer_job("terrain", input_bytes=4_000_000)],
                      env=ENV | {"TIDEPOOL_CONFIG": str(analyst.config)}, capture_output=True, text=True)
verdict(done.returncode == 0, f"submit exited with {done.returncode}: {done.stderr.splitlines()[-1:]}")
