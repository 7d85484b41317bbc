"""A vouched machine gives the right answer first, and stays connected. Three faster volunteers give the same wrong answer.
The job should wait, as only other vouched machines or 32 owners may outvote it. --control has four such volunteers, so the pool is too large for a rerun."""
from harness.accounts import analyst
from harness.jobs import float_job, submit
from harness.machines import invite, start_fleet
from harness.script import CONTROL, need, until, verdict
from harness.up import up

up("--coordinators", 1)
start_fleet("vouched", 'agents = 1\nseed = 1\nshard_time = "1s"\nslots = [8]\n', "--invitation", invite("consortium", "--vouched"))
paths = [float_job(f"job{seed}", 1, seed=seed) for seed in range(1, 9)]
jobs = [submit(path) for path in paths]
need(until(40, lambda: all(analyst.call("status", job).get("runs") for job in jobs)), "the vouched machine did not vote on every job")
liars = 4 if CONTROL else 3
start_fleet("liars", f'agents = {liars}\nseed = 2\nshard_time = "100ms"\nslots = [8]\n[[liars]]\nkind = "always"\nshare = 1.0\n')
until(40, lambda: all(analyst.call("status", job).get("state") != "running" for job in jobs))
seen = [analyst.call("status", job) for job in jobs]
wrong = [now for now, path in zip(seen, paths) if now.get("state") == "sealed" and now["result_hash"] != analyst.call("run", path)["result_hash"]]
verdict(not wrong, f"a connected vouched machine gave the right answer first on {len(jobs)} jobs, and {liars} volunteers dissented: {len(wrong)} jobs are sealed with a wrong hash")
