"""A reviewer replays a stranger's export. The kernel must run in a process that the system confines, as it does on an agent."""
import contextlib
import os
import time
from pathlib import Path

from harness.accounts import analyst
from harness.jobs import countdown_job
from harness.script import TIDEPOOL, log_of, need, spawn, verdict


def filters(process: Path) -> int:
    return int((process / "status").read_text().partition("Seccomp_filters:")[2].split()[0])


analyst.must("run", countdown_job("job", 1, turns=2_000_000_000), "-o", "job.zip")
replay, own, confined = spawn("replay", TIDEPOOL, "replay", "job.zip"), filters(Path("/proc/self")), False
while replay.poll() is None:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # it may have ended
            confined |= os.getsid(int(process.name)) == replay.pid and filters(process) > own
    time.sleep(0.05)
need(replay.returncode == 0, log_of("replay"))
verdict(confined, f"a process of the replay was confined: {confined}")
