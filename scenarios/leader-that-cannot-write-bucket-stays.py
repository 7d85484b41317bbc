"""One coordinator's bucket key may read and list, but not write. doctor should name it, and if it comes to lead, it should give way
to one of the two that can write. With --control all keys may write."""
import time

from harness.accounts import analyst, operator
from harness.bucket import Bucket, use_bucket
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, boot, init
from harness.script import CONTROL, Json, need, until, verdict
from harness.status import all_up, complaints, doctor, leader

init()
use_bucket(*THREE)
boot()
volunteers(3)
analyst.must("submit", integer_job("a"), "--wait")
first = leader()
Bucket.read_only.update(name for name in THREE if name != first and not CONTROL and not Bucket.read_only)
time.sleep(12)
print("with a read-only key on", Bucket.read_only, "doctor says:", doctor()["storage"])
for _ in range(8):
    if CONTROL or leader() in Bucket.read_only:
        break
    operator.must("pool", "drain", leader())
    all_up(3)
need(CONTROL or leader() in Bucket.read_only, "the lead did not move")
answers: list[Json] = []


def seals() -> bool:
    answers.append(analyst.call("submit", integer_job("b", seed=2, input_bytes=1000), "--wait", timeout=30))
    return not answers[-1]["exit"]


ok = until(70, seals)
verdict(ok, "the job is sealed" if ok else f"after 70 s {leader()} still leads, and submit says {answers[-1].get('error')!r}. doctor: {complaints()}")
