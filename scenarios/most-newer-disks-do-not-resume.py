"""All coordinators' hosts go back to earlier copies, and run until a receipt halts the pool. Two of the three newer hosts are put back, and all are restarted together.
The third's tally shows that the pool has run meanwhile, and it did end a token. After the steps that `recover` asks for, the pool should
have its sealed job, and that token must not work. With --control, all three are put back, and go on as they are."""
import shutil
import time

from harness.accounts import Account, analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, data, etc, go_on_from_copies, new_pool, start_apart
from harness.script import CONTROL, WORK, need, stop, until, verdict
from harness.status import all_up


def keep(name: str, label: str) -> None:
    for folder in data(name), etc(name):
        shutil.copytree(folder, WORK / label / folder.name)


def put_back(name: str, label: str) -> None:
    for folder in data(name), etc(name):
        shutil.rmtree(folder)
        (WORK / label / folder.name).rename(folder)


new_pool(apart=True)
leaver = Account("leaver").create()
volunteers(3)
analyst.must("submit", integer_job("first"), "--wait")
stop(*THREE)
for name in THREE:
    keep(name, "earlier")
start_apart(*THREE)
need(all_up(3), "the pool did not start again")
sealed = analyst.must("submit", integer_job("second", seed=2), "--wait")["job"]
time.sleep(1)
stop(*THREE)
for name in THREE:
    keep(name, "newer")
    put_back(name, "earlier")
start_apart(*THREE)
go_on_from_copies()
need(all_up(3), "the copies did not resume")
operator.insist("account", "revoke", "leaver")
need("halted" in str(analyst.call("status", sealed).get("error")), "the receipt did not halt the pool")
for name in THREE:
    stop(name)
    start_apart(name)
    need(all_up(3), f"{name} did not come back")

stop(*THREE)
for name in THREE if CONTROL else THREE[:2]:
    put_back(name, "newer")
start_apart(*THREE)
if CONTROL:
    go_on_from_copies()
if not CONTROL and not until(20, lambda: analyst.call("status", sealed).get("state") == "sealed"):
    print("with c3 on its earlier copy:", analyst.call("status", sealed).get("error"), flush=True)
    stop(*THREE, "g1")
    for folder in data("c3"), data("g1"), etc("g1"):  # the gateway's notes would repeat the revocation
        shutil.rmtree(folder)
    start_apart(*THREE, "g1")
    host = "--config", etc("c1"), "--data", data("c1")
    if "restore the pool" in operator.call("recover", *host, "--lost", "c3").get("error", ""):
        stop(*THREE)
        operator.restore(*[data(name).rename(WORK / f"{name}.aside") for name in THREE[:2]], *host)
        start_apart(*THREE)
        operator.insist("recover", *host)
        need(all_up(3), "the restore does not serve")
        analyst.reissue()
resumed = until(30, lambda: analyst.call("status", sealed).get("state") == "sealed")
if not CONTROL and leaver.request("GET", "/jobs")[0] == 200:
    verdict(False, "the token that was revoked meanwhile works again")
verdict(bool(resumed), "the pool resumed with the job" if resumed else f"two of the three newer disks are back, and the pool does not resume, even with c3 emptied: {analyst.call('status', sealed).get('error')!r}")
