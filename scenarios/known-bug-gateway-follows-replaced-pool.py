"""Two of three coordinators are down, with their site's gateway, while the pool is restored on the third. They come back, and elect
a leader. That gateway must not confirm a job in the pool that was replaced. In the control the gateway stays up."""
import shutil

from harness.accounts import analyst, operator
from harness.jobs import INTEGERS, integer_order, upload
from harness.network import address
from harness.nodes import data, etc, list_coordinators, new_pool, readyz, start
from harness.script import CONTROL, kill, need, stop, until, verdict

new_pool(apart=True)
upload(INTEGERS)
operator.insist("backup", "pool.backup")
down = ["c2", "c3"] if CONTROL else ["c2", "c3", "g1"]
kill("c1", *down)
shutil.rmtree(data("c1"))
list_coordinators("c1", {"c1": address("c1")})
operator.must("restore", "pool.backup", "--config", etc("c1"), "--data", data("c1"))
start("c1")
operator.insist("recover", "--config", etc("c1"), "--data", data("c1"), "--lost", "c2,c3")
need(until(30, lambda: all(readyz(name)[0] == 200 for name in {"c1", "g1"} - set(down))), "the restored pool does not serve")
stop("c1")  # as if it had an address that the others do not know
start(*down)
made = until(15, lambda: analyst.request("POST", "/jobs", integer_order(1, 10, 2))[1].get("job"))
verdict(not made, f"the replaced pool confirmed the job {made}")
