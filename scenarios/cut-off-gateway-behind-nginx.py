"""Behind the guide's nginx block, agents must go on working when one of two gateways reaches no coordinator.
In the control that gateway is dead instead.
With --downloads the agents' sessions are on the sound gateway. Needs nginx and openssl."""
import shutil
import sys
import time
from typing import NoReturn

from harness.jobs import countdown_job
from harness.machines import invite, join
from harness.network import HOSTS, address, port
from harness.nginx import behind_nginx
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, POOL, RUNNING, log_of, until, verdict
from harness.status import agent_status


def cut_off(name: str) -> None:
    """Restarts a gateway so that it reaches no coordinator, as behind a wrong firewall."""
    RUNNING[name].kill()
    RUNNING[name].wait()
    for kept in (data(name), *(POOL / name).glob("coordinators.*")):
        shutil.rmtree(kept, ignore_errors=True) if kept.is_dir() else kept.unlink(missing_ok=True)
    file = POOL / name / "node.toml"
    file.write_text(file.read_text().replace(address("c1"), address("nobody")))
    start(name)


def preferred() -> str:
    """Returns the gateway that nginx's hash gives this machine."""
    time.sleep(3)
    front.insist("job", "list")
    time.sleep(0.5)
    last = log_of("access").splitlines()[-1]
    return next(g for g in ("g1", "g2") if f":{port(g)}" in last)


def finish(seconds: float) -> NoReturn:
    made, began = front.insist("submit", countdown_job("small", 6))["job"], time.monotonic()
    sealed = until(seconds, lambda: front.call("status", made).get("state") == "sealed")
    print("an agent is", {k: agent_status("library").get(k) for k in ("state", "why")}, log_of("library")[-400:])
    print(*[line for line in log_of("access").splitlines() if "/blobs/" in line or "/cached/" in line][-3:], sep="\n")
    state = front.insist("status", made)
    verdict(bool(sealed), f"after {time.monotonic() - began:.0f} s the job is {state['state']} with {state['accepted']} of 6 shards (waiting: {state.get('waiting')})")


HOSTS["g1"] = HOSTS["g2"] = "localhost"
new_pool(["c1"], ["g1", "g2"])
front = behind_nginx(["g1", "g2"])
first = preferred()
if "--downloads" in sys.argv:
    RUNNING[first].kill()
for name in ("library", "school", "office"):
    join(name, invite(name, "--gateway", address("front"), "--ca-pin", "web-pki"))
if CONTROL:
    RUNNING[first].kill()
else:
    cut_off(first)
time.sleep(5)
finish(100)
