"""examples/python/submit.py must get on through the second gateway while the first is frozen, as the commands do.
In the control the first gateway is killed, not frozen."""
import signal
import subprocess
import sys
import time

from harness.accounts import analyst
from harness.jobs import countdown_job
from harness.machines import invite, join
from harness.network import HOSTS
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, REPOSITORY, RUNNING, WORK, verdict

EXAMPLE = REPOSITORY / "examples/python/submit.py"
HOSTS["g1"] = HOSTS["g2"] = "localhost"
new_pool(["c1"], ["g1", "g2"])
for name in ("ann", "bob", "cyd"):
    join(name, invite(name))
(WORK / "ca.pem").write_text(analyst.insist("ca")["certificate"])
RUNNING["g1"].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
analyst.insist("submit", countdown_job("command", 4), "--wait")
began = time.monotonic()
done = subprocess.run([sys.executable, "-B", EXAMPLE, "ca.pem", countdown_job("python", 4)], cwd=WORK, env=ENV | analyst.setting, capture_output=True, text=True)
verdict(done.returncode == 0, f"`tidepool submit --wait` seals a job, and submit.py exits with {done.returncode} after {time.monotonic() - began:.0f} s: {done.stderr.strip()}")
