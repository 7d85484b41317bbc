"""A vouched machine and one other share a fault. In a job with `vouched = true` they outvote the sound machines, which are caught.
The analyst gets rid of the spoilt job (cancels it, or deletes it if it has ended). The operator then bans both faulty machines.
That clears nobody. With every sound machine caught no block gets a known answer, so none can serve its probation, and no job runs again.
docs/trust.md, of a faulty vouched machine: "Its ban clears those who were caught on its word." The README's known issue
wrong-vouched-job-catches-the-fleet gives the same remedy.

--control leaves the job alone."""
from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet
from harness.script import CONTROL, need, until, verdict
from harness.status import brief, reaches, workers
from harness.up import up

up()
_, faulty = fleet("faulty", 'agents = 2\nseed = 1\nshard_time = "20ms"\n[[liars]]\nkind = "always"\nshare = 1.0\n')
_, sound = fleet("sound", 'agents = 6\nseed = 2\nshard_time = "20ms"\n')
operator.must("worker", "vouch", faulty[0])


def caught() -> int:
    return sum(w["standing"] == "caught" for number, w in workers().items() if number in sound)


job = submit(float_job("spoilt", 200, more="vouched = true"))
until(60, lambda: caught() >= len(sound) - 1)  # a pool that catches nobody here is sound too
need(analyst.call("status", job).get("runs"), f"the job did not run: {brief(job)}")
print(caught(), "are caught, and the job is", brief(job))
if not CONTROL and "error" in analyst.call("job", "cancel", job):
    analyst.must("job", "delete", job)
for worker in faulty:
    operator.must("worker", "ban", worker)
later = submit(float_job("later", 20, seed=2))
sealed = reaches(later, ["sealed"], 60)
verdict(sealed and not caught(), f"after the bans {caught()} of {len(sound)} sound machines are caught, and a new job is {brief(later)}")
