"""The bucket loses the files of a waiting job while one of three coordinators is down. `status` should say so, and submitting
the job again should mend it. With --control all three are up."""
import time
from typing import Any

from harness.accounts import analyst
from harness.bucket import Bucket, use_bucket
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, boot, init
from harness.script import CONTROL, Json, kill, until, verdict
from harness.status import complaints, leader, reaches

init()
use_bucket(*THREE)
boot()
file = integer_job("a", input_bytes=6_000_000, shards=6)
first = analyst.must("submit", file)["job"]
time.sleep(2)
if not CONTROL:
    kill(next(name for name in THREE if name != leader()))
del Bucket.objects[max(Bucket.objects, key=lambda key: len(Bucket.objects[key]))]  # one pack of the input
volunteers(3)
told = until(40, lambda: "lost" in analyst.call("status", first).get("waiting", ""))
answers: list[Json] = []


def seals_if_sent_again() -> Any:
    answers.append(analyst.call("submit", file))
    return reaches(first, ["sealed"], 10)


sealed = until(45, seals_if_sent_again)
verdict(sealed, f"told of the loss: {bool(told)}. {len(answers)} more submissions exited {[a['exit'] for a in answers]}. "
        f"The job is {analyst.call('status', first)['state']}: {analyst.call('status', first).get('waiting')!r}. doctor: {complaints()}")
