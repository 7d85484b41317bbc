"""An unused restore on c1 starts while c2 is down, and hears c3 on the pool's data, of which one file is damaged. c3 is then emptied, as the guide says.
The restore should wait for c2, which has a job that was sealed after the backup. With --control c3's file is sound."""
import re
import shutil
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import data, new_pool, readyz, start
from harness.script import CONTROL, POOL, kill, need, stop, until, verdict

new_pool()
volunteers(3)
operator.must("backup", "pool.backup")
kill("c1")
shutil.rmtree(data("c1"))
operator.must("restore", "pool.backup", "--config", POOL / "c1", "--data", data("c1"))
later = analyst.must("submit", integer_job("later"), "--wait")["job"]
stop("c2")
stop("c3")
for path in [] if CONTROL else data("c3").rglob("*MANIFEST-*"):  # and its spare
    path.write_bytes(b"x" * path.stat().st_size)
start("c3", "c1")
need(until(30, lambda: re.search("c3 has (an old, damaged|a damaged store|other data)", readyz("c1")[1])), f"c1 has not heard c3: {readyz('c1')}")
time.sleep(5)
print("c1 says:", readyz("c1")[1])
stop("c3")
shutil.rmtree(data("c3"))
start("c3")
until(20, lambda: readyz("c3")[0] == 200 and readyz("g1")[0] == 200)
need(readyz("c1")[0] and readyz("c3")[0], "c1 or c3 does not run")
why = analyst.call("status", later).get("error", "")
verdict(not re.search("there is no job|does not know this token", why), f"of a sealed job, the pool says: {why[:200]}")
