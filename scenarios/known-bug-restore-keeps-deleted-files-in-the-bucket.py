"""A backup is restored into a new, empty bucket. Once `doctor` says that all data is in the pool's folder, the analyst deletes a job with a
confidential input. Its files go from that folder, but stay in the bucket for good: `restore` has put a second copy of every object in a
folder `0/`, which no pool has ever used, and which no command, message or page of the manual names. It also doubles what the bucket holds.

Promise: docs/jobs.md: `job delete` "removes a job that has ended, and the files that no other job uses". docs/bulk-data.md: "After a
restore ... a pool uses a new folder in the bucket, which `doctor` names."

--control does not restore."""
import shutil

from harness.accounts import analyst, operator
from harness.bucket import Bucket, use_bucket
from harness.jobs import integer_job, submit
from harness.machines import volunteers
from harness.nodes import THREE, boot, data, etc, init, start
from harness.script import CONTROL, WORK, need, stop, until, verdict
from harness.status import all_up, doctor, reaches


def copies() -> list[str]:
    return [key for key, stored in list(Bucket.objects.items()) if secret in stored]


init()
use_bucket(*THREE)
boot(apart=True)
volunteers(3)
job = need(reaches(submit(integer_job("claims", input_bytes=100_000)), ["sealed"], 90), "the job did not seal")["job"]
secret = (WORK / "claims.bin").read_bytes()[:64]
if not CONTROL:
    operator.insist("backup", "pool.backup")
    stop(*THREE)
    Bucket.objects.clear()
    for name in THREE:
        shutil.rmtree(data(name))
    operator.must("restore", "pool.backup", "--config", etc("c1"), "--data", data("c1"))
    start(*THREE)
    operator.must("recover", "--config", etc("c1"))
need(all_up(3) and until(30, lambda: "all bulk data is in" in doctor().get("storage", "")) and copies(), "the input is not in the bucket")
analyst.insist("job", "delete", job)
until(40, lambda: not copies())
told = doctor().get("storage", "")
untold = [key for key in copies() if key.rpartition("/")[0] + "/" not in told]
verdict(not untold, f"copies of the deleted job's input: {untold}. doctor: {told}")
