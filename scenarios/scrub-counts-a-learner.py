"""c3's disk is replaced, and it is still catching up, on a slow host. One bit has flipped in the OPTIONS file of c1's open store, which no reader meets.
The pool cannot spare c1, so c1 should only log that until c3 votes. With --control no bit flips."""
import os
import re
import shutil
import signal
import time

from harness.accounts import analyst
from harness.jobs import integer_job
from harness.nodes import THREE, data, new_pool, readyz, start_apart
from harness.script import CONTROL, RUNNING, WORK, kill, log_of, need, stop, until, verdict
from harness.status import all_up

new_pool(apart=True)
job = analyst.must("submit", integer_job("first", input_bytes=100 << 20))["job"]
time.sleep(3)
kill("c3")
shutil.rmtree(data("c3"))
(WORK / "c3.log").unlink()
stop("c1")
start_apart("c1")  # so that its check is in 10 s, and not in a day
began = time.monotonic()
need(until(6, lambda: readyz("c1")[0] == 200), "c1 did not come back in time")
if not CONTROL:
    with open(max(data("c1").glob("store-*/OPTIONS-*")), "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 100)[0] ^ 1]), 100)
time.sleep(max(0, began + 8.5 - time.monotonic()))
start_apart("c3")
while "joining the group" not in log_of("c3") and time.monotonic() < began + 12:
    time.sleep(0.005)
while time.monotonic() < began + 12:  # a slow host
    RUNNING["c3"].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    RUNNING["c3"].send_signal(signal.SIGCONT)
    time.sleep(0.01)
served = all_up(3, 30)
for line in sorted(line for host in THREE for line in log_of(host).splitlines() if re.search("learner|this coordinator|joining the", line))[-5:]:
    print(line[:200])
if served and analyst.call("status", job)["exit"] == 0:
    verdict(True, "the pool serves, and all its coordinators vote")
verdict(False, f"the pool has stopped: {[readyz(host)[1] for host in THREE]}")
