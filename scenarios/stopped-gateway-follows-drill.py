"""Spare gateways are stopped while c3 is replaced by c4. A restore drill then runs at the retired host's address.
The spares are started again, with unchanged settings, and should come back to the live pool.
With --control they are stopped only after c3 was replaced."""
import re
import shutil
import time

from harness.accounts import Account, analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.network import address
from harness.nodes import drill, etc, hosts, list_coordinators, readyz, start_apart
from harness.script import CONTROL, POOL, need, stop, until, verdict
from harness.status import all_up

FIRST, SPARES = ["c1", "c2", "c3"], [f"g{i}" for i in range(2, 10)]  # which leader each hears first is a race
operator.must("init", POOL, "--coordinator", hosts(*FIRST), "--gateway", hosts("g1", *SPARES))
start_apart(*FIRST, "g1", *SPARES)
need(all_up(3) and until(30, lambda: all(readyz(g)[0] == 200 for g in SPARES)), "the pool did not start")
operator.must("account", "add", "analyst", "-o", analyst.config)
for spare in [] if CONTROL else SPARES:
    stop(spare)
operator.must("add-host", POOL, "--coordinator", hosts("c4"))
start_apart("c4")
operator.must("pool", "replace-coordinator", "c3", "c4", address("c4"))
stop("c3")
need(all_up(3), "c3 was not replaced")
time.sleep(3)
for spare in SPARES if CONTROL else []:
    stop(spare)


def through(gateway: str, who: str) -> None:
    """Leaves one gateway in a config, as a DNS name or a balancer would choose."""
    path = POOL / f"{who}.toml"
    path.write_text(re.sub(r"(?m)^(gateways?) = \[.*?\]", rf"\1 = ['{address(gateway)}']", path.read_text()))
    need(address(gateway) in path.read_text(), "the config has no list of gateways")


through("g1", "operator")
through("g1", "analyst")
probe = Account("probe")
shutil.copy(operator.config, probe.config)
volunteers(3)
operator.must("backup", "pool.backup")
job = analyst.must("submit", integer_job("after-backup"), "--wait")["job"]
epoch = operator.must("pool", "status")["epoch"]

list_coordinators("c3-drill", {"c3": address("c3")})
(etc("c3-drill") / "added.toml").unlink()
drill("c3-drill")
start_apart("c3-drill")
operator.must("recover", "--config", etc("c3-drill"))
need(until(20, lambda: readyz("c3")[0] == 200), "the drill did not start")
time.sleep(3)
need(operator.must("pool", "status")["epoch"] == epoch, "the running gateway took the drill")

misled = []
for spare in SPARES:
    start_apart(spare)
    need(until(20, lambda: readyz(spare)[0] == 200), f"{spare} did not start")
    time.sleep(1)
    through(spare, "probe")
    if probe.must("pool", "status")["epoch"] != epoch:
        misled.append(spare)
if not misled:
    verdict(analyst.must("status", job)["state"] == "sealed", "every gateway came back to the live pool")
print(f"{misled} of {len(SPARES)} serve the drill")
through(misled[0], "analyst")
print("the live pool's sealed job:", analyst.call("status", job).get("error"))
print("a new job is confirmed by the drill:", analyst.call("submit", integer_job("next", seed=2)).get("job"))
stop("c3-drill")
time.sleep(8)
print(f"with the drill stopped, {misled[0]} says:", readyz(misled[0]))
through("g1", "analyst")
print("the analyst, through g1:", analyst.call("status", job).get("error"))
verdict(False, f"a gateway left the live pool for a drill. The live pool's halt: {operator.call('pool', 'status').get('halted')!r}")
