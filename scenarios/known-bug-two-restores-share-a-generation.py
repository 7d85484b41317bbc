"""A pool is restored from a backup. Its host is then lost whole, and it is restored from that backup again while the gateway is down.
The gateway, which has seen the first restore, must serve the second. In the control the gateway stays up."""
import shutil

from harness.accounts import operator
from harness.nodes import data, etc, new_pool, readyz, start
from harness.script import CONTROL, need, stop, until, verdict
from harness.status import all_up


def restore_on_a_new_host() -> None:
    stop("c1")
    shutil.rmtree(data("c1"))
    shutil.rmtree(etc("c1"))
    operator.restore("pool.backup", "--config", etc("c1"), "--data", data("c1"))
    start("c1")
    operator.insist("recover", "--config", etc("c1"), "--data", data("c1"))


new_pool(["c1"], apart=True)
operator.insist("backup", "pool.backup")
restore_on_a_new_host()
need(all_up(1), "the first restore does not serve")
if not CONTROL:
    stop("g1")
restore_on_a_new_host()
if not CONTROL:
    start("g1")
serves = until(15, lambda: readyz("g1")[0] == 200 and operator.request("GET", "/pool")[0] == 200)
verdict(serves, f"the gateway says: {readyz('g1')[1]}; a request gets {operator.request('GET', '/pool')}")
