"""One coordinator's bucket key may read and list, but not write. doctor should name it, and if it comes to lead, it should give way
to one of the two that can write. With --control all keys may write."""
import time

from harness.accounts import analyst, operator
from harness.bucket import Bucket, use_bucket
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, boot, init, start
from harness.script import CONTROL, Json, need, stop, until, verdict
from harness.status import all_up, complaints, doctor, leader

init()
use_bucket(*THREE)
boot()
volunteers(3)
analyst.must("submit", integer_job("a"), "--wait")
reader = min(set(THREE) - {leader()})
if not CONTROL:
    Bucket.read_only.add(reader)
time.sleep(12)
print("with a read-only key on", Bucket.read_only, "doctor says:", doctor()["storage"])
began = time.monotonic()
if not CONTROL and (first := leader()) != reader:
    (third,) = set(THREE) - {first, reader}
    stop(third)  # or drains may pass the lead between those two for ever
    operator.must("pool", "drain", first)
    need(leader() == reader, "the lead did not move")
    began = time.monotonic()
    start(third)
    need(all_up(3), f"{third} did not come back")
answers: list[Json] = []


def seals() -> bool:
    answers.append(analyst.call("submit", integer_job("b", seed=2, input_bytes=1000), "--wait", timeout=30))
    return not answers[-1]["exit"]


ok = until(began + 70 - time.monotonic(), seals)
verdict(ok, "the job is sealed" if ok else f"after 70 s {leader()} still leads, and submit says {answers[-1].get('error')!r}. doctor: {complaints()}")
