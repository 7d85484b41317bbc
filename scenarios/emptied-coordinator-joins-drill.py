"""c3 was replaced by c4. A restore drill runs on two hosts: a new one, and the retired one, from the operator's copies of the folders.
The live c2's data folder is then emptied, as the guide says for a damaged disk. It should rejoin the live pool.
With --control the drill does not use the retired host's address. With --three, the drill's third coordinator runs too."""
import shutil
import sys
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.network import PORTS, address
from harness.nodes import data, drill, etc, hosts, init, list_coordinators, readyz, start_apart
from harness.script import CONTROL, POOL, RUNNING, need, stop, until, verdict
from harness.status import all_up, members

FIRST = ["c1", "c2", "c3"]
init(FIRST)
start_apart(*FIRST, "g1")
need(all_up(3), "the pool did not start")
operator.must("add-host", POOL, "--coordinator", hosts("c4"))
start_apart("c4")
operator.must("pool", "replace-coordinator", "c3", "c4", address("c4"))
stop("c3")
need(all_up(3), "c3 was not replaced")
operator.must("account", "add", "analyst", "-o", analyst.config)
volunteers(3)
operator.must("backup", "pool.backup")
job = analyst.must("submit", integer_job("after-backup"), "--wait")["job"]
epoch = operator.must("pool", "status")["epoch"]

if not CONTROL:
    PORTS["c3-drill"] = PORTS["c3"]
DRILL = {name: address(f"{name}-drill") for name in FIRST}
for name in FIRST:
    list_coordinators(f"{name}-drill", DRILL)
    settings = etc(f"{name}-drill") / "node.toml"
    settings.write_text(settings.read_text().replace(address(name), DRILL[name]).replace(f":{PORTS[name] + 10000}", f":{PORTS[name + '-drill'] + 10000}"))
    (etc(f"{name}-drill") / "added.toml").unlink()  # so nothing in the drill names a live host
drill("c1-drill", "c2-drill", "c3-drill")
start_apart("c1-drill", "c3-drill", *(["c2-drill"] if "--three" in sys.argv else []))
operator.must("recover", "--config", etc("c1-drill"), "--lost", "c2")
need(until(30, lambda: readyz("c1-drill")[0] == readyz("c3-drill")[0] == 200), "the drill did not start")
time.sleep(3)
need(operator.must("pool", "status")["epoch"] == epoch, "the gateway took the drill at once")

for attempt in range(1, 13):  # which pool it hears first is a race
    stop("c2")
    shutil.rmtree(data("c2"))
    start_apart("c2")
    if not until(25, lambda: readyz("c2")[0] == 200):
        verdict(False, f"try {attempt}: the emptied c2 does not rejoin: {readyz('c2')[1]}")
    if until(3, lambda: operator.call("pool", "status").get("epoch", epoch) != epoch):
        print(f"try {attempt}: c2 joined the drill, and the gateway followed it:", [(m["name"], m["address"]) for m in members()])
        gone = analyst.call("status", job).get("error")
        print("the drill confirms a new job:", analyst.call("submit", integer_job("next", seed=2)).get("job"))
        for name in [name for name in RUNNING if name.endswith("-drill")]:
            stop(name)
        time.sleep(8)
        print("with the drill stopped:", operator.call("pool", "status").get("error"))
        verdict(False, f"the live pool's sealed job is gone, with no halt: {gone!r}")
verdict(all_up(3) and analyst.must("status", job)["state"] == "sealed", "c2 rejoined the live pool each time")
