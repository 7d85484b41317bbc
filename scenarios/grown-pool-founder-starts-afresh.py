"""In a pool that has grown from one coordinator to three, the first one still acts as if it were alone.

The pool starts with c1, and c2 and c3 are added as docs/operating.md says. A job is sealed. All servers stop, and c1 loses its disk.
c1 and the gateway start 3 s before c2 and c3. The job must still be there, and c1 must rejoin.
--damaged instead flips a byte in c1's log while c2 and c3 stay up. --control does the same to c2. It needs `unshare -rmn` and `ip`."""
import shutil
import sys
import time

from harness.accounts import analyst, operator
from harness.jobs import submit_wide
from harness.machines import start_fleet
from harness.network import address
from harness.nodes import data, hosts, new_pool, start
from harness.script import CONTROL, POOL, RUNNING, isolate, kill, log_of, verdict

isolate()


def healthy(seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while "all 3 are up" not in (said := str(operator.request("GET", "/diagnosis", timeout=5)[1])) and time.monotonic() < deadline:
        time.sleep(0.5)
    return "all 3 are up" in said


new_pool(["c1"])
start_fleet("fleet", 'agents = 6\nseed = 1\nshard_time = "1ms"\n')
for name in ("c2", "c3"):
    operator.call("add-host", POOL, "--coordinator", hosts(name))
    start(name)
    assert "error" not in operator.call("pool", "add-coordinator", name, address(name))
assert healthy(60)
sealed = analyst.wait(submit_wide(100, 3), 60)
assert sealed["state"] == "sealed", sealed
victim = "c2" if CONTROL else "c1"
others = [name for name in ("c1", "c2", "c3") if name != victim]

if "--damaged" in sys.argv:
    kill(victim)
    with open(max(data(victim).glob("log/*.log"), key=lambda path: path.stat().st_size), "r+b") as log:
        log.seek(2000)
        byte = log.read(1)[0]
        log.seek(2000)
        log.write(bytes([byte ^ 1]))
    start(victim)
    if healthy(30):
        verdict(True, f"{victim} rejoined")
    verdict(False, f"{victim} did not rejoin. Its exit status is {RUNNING[victim].poll()}, after: {log_of(victim).splitlines()[-1][-150:]}")

kill("c1", "c2", "c3", "g1")
shutil.rmtree(data(victim))
start(victim, "g1")
time.sleep(3)
early = operator.request("POST", "/accounts", {"name": "bob", "role": "analyst"})[0]
start(*others)
mended = healthy(40)
status, got = analyst.request("GET", f"/jobs/{sealed['job']}")
members = [c["name"] for c in operator.request("GET", "/pool")[1].get("coordinators", [])]
accounts = [a["name"] for a in operator.request("GET", "/accounts")[1].get("accounts", [])]
if mended and early != 200 and got.get("result_hash") == sealed["result_hash"]:
    verdict(True, f"nothing was taken without a majority, {victim} rejoined, and the job is there")
verdict(False, f"with one of three coordinators up, a new account got {early}. 40 s after all are up, the pool has the coordinators {members} and the accounts {accounts}, "
        f"{victim} has {'' if mended else 'not '}rejoined, and the sealed job's owner gets {status} {got.get('error', got.get('state'))!r}")
