"""c1's disk is lost, and the operator restores a backup onto its new one, but does not start it. c2 and c3 go on, and seal a job.
Later c3's disk is replaced, and c1 and c3 start while c2 is down. Then c2 is back. The job should be there, or the pool should wait or halt.
With --control nothing is restored onto c1's new disk."""
import shutil

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import data, etc, new_pool, readyz, start_apart
from harness.script import CONTROL, kill, need, stop, until, verdict
from harness.status import doctor

new_pool(apart=True)
volunteers(3)
operator.must("backup", "pool.backup")
kill("c1")
shutil.rmtree(data("c1"))
if not CONTROL:
    operator.must("restore", "pool.backup", "--config", etc("c1"), "--data", data("c1"))
job = analyst.must("submit", integer_job("later"), "--wait")["job"]
stop("c2")
kill("c3")
shutil.rmtree(data("c3"))
start_apart("c1", "c3")
until(20, lambda: readyz("c3")[0] == 200)
need(all(readyz(host)[0] for host in ["c1", "c3"]), "c1 or c3 does not run")
start_apart("c2")
until(15, lambda: readyz("g1")[0] == 200)
answer = analyst.call("status", job, timeout=20)
if any(sign in answer.get("error", "") for sign in ("there is no job", "does not know this token")):
    verdict(False, f"the restore serves without a halt, and says of a sealed job: {answer['error']}. doctor: {doctor()['coordinators']}")
verdict(True, f"the job is {answer['state']}" if answer["exit"] == 0 else f"the pool does not serve: {readyz('c2')[1]}")
