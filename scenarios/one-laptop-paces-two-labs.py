"""Two labs of ten machines each joined with an --owner-each invitation. One volunteer's laptop joins, and the next job
should be about as fast as the last. --control leaves the laptop out."""
import time

from harness.jobs import float_job, submit
from harness.machines import invite, start_fleet
from harness.script import CONTROL, need, verdict
from harness.status import brief, reaches
from harness.up import up

up("--coordinators", 1)
for seed, office in enumerate(["north-lab", "south-lab"], 1):
    start_fleet(office, f'agents = 10\nseed = {seed}\nshard_time = "500ms"\nslots = [4]\n', "--invitation", invite(office, "--owner-each", "--uses", 10))
began = time.monotonic()
need(reaches(submit(float_job("before", 600)), ["sealed"], 60), "the first job did not seal")
before = time.monotonic() - began
if not CONTROL:
    start_fleet("laptop", 'agents = 1\nseed = 3\nshard_time = "500ms"\nslots = [1]\n', "--invitation", invite("ann"))
time.sleep(3)
began, job = time.monotonic(), submit(float_job("after", 600, seed=2))
sealed = reaches(job, ["sealed"], 4 * before + 10)
verdict(bool(sealed), f"600 shards took {before:.0f} s on two labs; the next 600, after {time.monotonic() - began:.0f} s: {brief(job)}")
