"""A pool has one vouched machine and five volunteers. On the vouched one, the kernel's process dies each time that it runs the one shard
of a job with `vouched = true`, as under an out-of-memory killer. After five tries, in about a minute, the job must fail and keep its work.
--control makes that machine needed in another way: a `strict` job, in a pool of three."""
import atexit
import contextlib
import os
import signal
import threading
import time
from pathlib import Path

from harness.accounts import analyst
from harness.jobs import float_job, submit
from harness.machines import fleet, invite, join
from harness.script import CONTROL, need, until, verdict
from harness.status import reaches, workers
from harness.up import up


def descendants(pid: int) -> list[int]:
    children = [int(word) for path in Path(f"/proc/{pid}/task").glob("*/children") for word in path.read_text().split()]
    return children + [later for child in children for later in descendants(child)]


def kill_busy_kernels(agent: int) -> None:
    """Kills each of our agent's last descendants once it has computed for a third of a second."""
    while not DONE.wait(0.05):
        with contextlib.suppress(OSError):
            for pid in descendants(agent):
                ticks = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11])
                if not descendants(pid) and ticks > os.sysconf("SC_CLK_TCK") / 3:
                    os.kill(pid, signal.SIGKILL)


DONE = threading.Event()
atexit.register(DONE.set)
up()
fleet("volunteers", f"agents = {2 if CONTROL else 5}\nseed = 1\n")
machine = join("own", invite("own", *([] if CONTROL else ["--vouched"])))
own = need(until(30, lambda: next((w["id"] for w in workers().values() if w["owner"] == "own" and w.get("slots")), None)), "the machine did not start")
threading.Thread(target=kill_busy_kernels, args=(machine.pid,), daemon=True).start()

job = submit(float_job("job", 1, slow=(0, 1_000_000_000), more='assurance = "strict"' if CONTROL else "vouched = true"))
began = time.monotonic()
now = reaches(job, ["failed", "sealed"], 210) or analyst.call("status", job)
need(now.get("state") != "sealed" and now.get("runs"), f"the shard did not die on that machine alone: {now}")
verdict(now.get("state") == "failed" and now.get("work_kept"),
        f"after {time.monotonic() - began:.0f} s and {workers()[own]['dropped_leases']} tries the job is {now.get('state')}: "
        f"{now.get('failure') or now.get('waiting') or 'status gives no reason'}")
