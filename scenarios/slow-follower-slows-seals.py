"""Each sync of one follower takes a second. Small jobs must take no more than 0.25 s longer than before, on average.
The control leaves the follower alone. Needs strace."""
import time

from harness.accounts import analyst
from harness.jobs import countdown_job
from harness.script import CONTROL, log_of, need, spawn, verdict
from harness.status import leader
from harness.up import up


def mean_seconds(name: str, count: int = 12) -> float:
    began = time.monotonic()
    for i in range(count):
        need(analyst.call("submit", countdown_job(f"{name}{i}", 4, reduce="max", own_kernel=False), "--wait").get("state") == "sealed", "a job was not sealed")
    return (time.monotonic() - began) / count


nodes = up("--agents", 3)
follower = "c2" if need(leader(), "the pool has no leader") == "c3" else "c3"
mean_seconds("warm", 3)
before = mean_seconds("before")
if not CONTROL:
    tracer = spawn("strace", "strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=1000000",
                    "-p", nodes[follower]["pid"])
    time.sleep(2)
    need(tracer.poll() is None, "strace did not start: " + log_of("strace"))
mean_seconds("first", 1)
after = mean_seconds("after")
verdict(after < before + 0.25, f"a small job took {before:.2f} s, and beside the slow follower {after:.2f} s")
