"""A working pool is restored onto three new hosts, in the order of docs/operating.md: the new list goes into the gateway's file,
the gateway is restarted, the old coordinators are stopped, and the backup is restored. The restored pool should serve.
With --control the gateway is restarted only after the old coordinators were stopped."""
import time

from harness.accounts import operator
from harness.network import address
from harness.nodes import data, etc, hosts, init, list_coordinators, readyz, start_apart
from harness.script import CONTROL, POOL, need, stop, until, verdict
from harness.status import all_up

OLD, NEW = ["c1", "c2", "c3"], ["c4", "c5", "c6"]
init(OLD)
start_apart(*OLD, "g1")
need(all_up(3), "the pool did not start")
operator.must("backup", "pool.backup")
for host in NEW:
    operator.must("add-host", POOL, "--coordinator", hosts(host))
for host in [*NEW, "g1"]:
    list_coordinators(host, {name: address(name) for name in NEW})
for host in OLD if CONTROL else []:
    stop(host)
stop("g1")
start_apart("g1")
time.sleep(3)
for host in [] if CONTROL else OLD:
    stop(host)
operator.restore("pool.backup", "--replace-pool", "--config", etc("c4"), "--data", data("c4"))
start_apart(*NEW)
operator.must("recover", "--config", etc("c4"))
need(until(40, lambda: all(readyz(host)[0] == 200 for host in NEW)), f"the restored pool did not start: {[readyz(host) for host in NEW]}")
if not all_up(3, 20):
    stop("g1")
    start_apart("g1")
    verdict(all_up(3, 10), f"after one more restart of the gateway: {operator.call('pool', 'status').get('error')}")
verdict(True, "the restored pool serves")
