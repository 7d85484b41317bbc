"""A pool of release 0.5.0 is down while this release restores it on another host. It comes back on its own programs, and the restored
pool calls it. It must not confirm a job. In the control it is upgraded first."""
import time

from harness.accounts import analyst, operator
from harness.jobs import INTEGERS, integer_order, upload
from harness.network import address
from harness.nodes import data, etc, hosts, list_coordinators, new_pool, readyz, start
from harness.old import OLD, use
from harness.script import CONTROL, POOL, TIDEPOOL, kill, need, until, verdict

use(OLD)
new_pool(["c1"], apart=True)
upload(INTEGERS)
operator.insist("backup", "pool.backup")
kill("c1", "g1")
use(TIDEPOOL)
operator.must("add-host", POOL, "--coordinator", hosts("c4"))
list_coordinators("c4", {"c4": address("c4")})
HOST = "--config", etc("c4"), "--data", data("c4")
operator.must("restore", "pool.backup", "--replace-pool", *HOST)
start("c4")
operator.insist("recover", *HOST)
need(until(30, lambda: readyz("c4")[0] == 200), "the restored pool does not serve")
use(TIDEPOOL if CONTROL else OLD)
start("c1", "g1")
need(until(60, lambda: analyst.request("GET", "/jobs")[0] in (200, 423)), "the old pool did not start")
time.sleep(5)
status, answer = analyst.request("POST", "/jobs", integer_order(1, 10, 2))
verdict(status == 423, f"the replaced pool answers a submission with {status}, and confirms the job {answer.get('job')}")
