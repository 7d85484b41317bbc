"""A pool with a bucket is restored from a coordinator's data folder, after a bit of a sealed job's result has flipped in the bucket.
The restore must name that job. In the control the object is gone instead."""
from harness.accounts import analyst, operator
from harness.bucket import Bucket, use_bucket
from harness.jobs import integer_job
from harness.machines import start_fleet
from harness.nodes import boot, data, etc, init
from harness.script import CONTROL, WORK, need, stop, verdict


def large_objects() -> list[str]:
    return [key for key, stored in list(Bucket.objects.items()) if len(stored) > 100_000]


init(["c1"])
use_bucket("c1")
boot(["c1"], apart=True)
start_fleet("fleet", 'agents = 3\nshard_time = "0s"\n')
job = analyst.insist("submit", integer_job("map", shards=1, values=20_000), "--wait")["job"]
stop("c1")
for key in need(large_objects(), "the result is not in the bucket"):
    stored = Bucket.objects.pop(key)
    if not CONTROL:
        Bucket.objects[key] = stored[:99] + bytes([stored[99] ^ 1]) + stored[100:]
data("c1").rename(WORK / "c1.before")
answer = operator.call("restore", "c1.before", "--config", etc("c1"), "--data", data("c1"))
verdict(job in str(answer), f"the restore gave {answer}")
