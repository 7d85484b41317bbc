"""Three owners of one class: two servers of 32 slots, and a laptop of one. All are trusted. A job of 1,500 shards of 0.2 s
should seal within a minute (0.4.0: 10 s). --control gives the third owner 32 slots too."""
import time

from harness.jobs import float_job, submit
from harness.machines import invite, start_fleet
from harness.script import CONTROL, need, verdict
from harness.status import brief, reaches
from harness.up import up

up("--coordinators", 1)
for seed, office in enumerate(["north", "south"], 1):
    start_fleet(office, f'agents = 1\nseed = {seed}\nshard_time = "200ms"\nslots = [32]\n', "--invitation", invite(office))
slots = 32 if CONTROL else 1
start_fleet("laptop", f'agents = 1\nseed = 3\nshard_time = "200ms"\nslots = [{slots}]\n', "--invitation", invite("ann"))
need(reaches(submit(float_job("warm", 40)), ["sealed"], 60), "the first job did not seal")
began, job = time.monotonic(), submit(float_job("after", 1500, seed=2))
sealed = reaches(job, ["sealed"], 60)
verdict(bool(sealed), f"after {time.monotonic() - began:.0f} s: {brief(job)}")
