"""While submit.py uploads a folder, a file that it has read is replaced with one of the same size and time, as `cp -p` may do.
It must make no job of the old bytes. A stand-in takes its calls. In the control the file gets a new time."""
import os
import sys
from typing import Any

from harness.jobs import integer_job
from harness.script import CONTROL, REPOSITORY, WORK, need, verdict

sys.path.append(str(REPOSITORY / "examples/python"))
example: Any = __import__("submit")
calls: list[str] = []


def call(method: str, path: str, body: bytes = b"") -> dict[str, Any]:
    calls.append(f"{method} {path.partition('?')[0]}")
    if body.startswith(b"tidepool/2/index/"):
        rate.write_text("rate=0.04")
        os.utime(rate, (1000, 2000 if CONTROL else 1000))
    return {}


job, rate = integer_job("job"), WORK / "data/rate.txt"
job.write_text(job.read_text() + '[inputs]\ndata = "data"\n')
rate.parent.mkdir()
rate.write_text("rate=0.03")
os.utime(rate, (1000, 1000))
pool = object.__new__(example.Pool)
pool.call = call
try:
    pool.submit(job)
except BaseException as refusal:
    need("changed while" in str(refusal), repr(refusal))
need(rate.read_text() == "rate=0.04", "the file was never changed")
verdict("POST /jobs" not in calls, f"its last call was {calls[-1]}")
