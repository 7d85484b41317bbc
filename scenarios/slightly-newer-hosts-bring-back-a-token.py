"""One coordinator's data folder is copied. A little later the two other hosts are copied whole. Then an analyst is revoked, and all three go back.
The two hosts hold more than the first copy, but less than its tally shows that it has had. So no word of the operator's may let them go on,
whether the first is on its copy or on an empty disk. After a restore the revoked token must not work. In the control all three are copied last, and go on."""
import shutil
import time
from pathlib import Path

from harness.accounts import Account, operator
from harness.nodes import THREE, data, etc, new_pool, start_apart
from harness.script import CONTROL, WORK, need, stop, until, verdict
from harness.status import all_up


def copy_while_stopped(*folders: Path) -> None:
    stop(*THREE)
    for folder in folders:
        shutil.copytree(folder, WORK / "copies" / folder.name)
    start_apart(*THREE)
    need(all_up(3), "the pool did not start again")


new_pool(apart=True)
leaver = Account("leaver").create()
hosts = [folder for name in THREE[1:] for folder in (data(name), etc(name))]
copy_while_stopped(data("c1"))
Account("newcomer").create()
if not CONTROL:
    copy_while_stopped(*hosts)
operator.insist("account", "revoke", "leaver")
time.sleep(0.5)  # for the third coordinator to have it too
stop("g1", *THREE)
for folder in data("c1"), *hosts:
    if CONTROL:
        shutil.rmtree(WORK / "copies" / folder.name, ignore_errors=True)
        shutil.copytree(folder, WORK / "copies" / folder.name)
    shutil.rmtree(folder)
    (WORK / "copies" / folder.name).rename(folder)
shutil.rmtree(etc("g1"))
shutil.rmtree(data("g1"))
start_apart(*THREE, "g1")
host = "--config", etc("c2"), "--data", data("c2")
refusal = operator.call("recover", *host, "--lost", "c1").get("error")
need(not (CONTROL and refusal), f"the newest copies were refused: {refusal}")
if refusal:
    stop("c1")
    shutil.rmtree(data("c1"))
    start_apart("c1")
    refusal = operator.call("recover", *host, "--lost", "c1").get("error")
if refusal:
    need("restore the pool" in refusal, refusal)
    stop(*THREE)
    operator.restore(*[data(name).rename(WORK / f"{name}.aside") for name in THREE[1:]], *host)
    start_apart(*THREE)
    operator.insist("recover", *host)
need(until(30, lambda: leaver.request("GET", "/jobs")[0] in (200, 401, 423)), "the pool did not start")
status = leaver.request("GET", "/jobs")[0]
verdict(status != 200, f"the revoked token gets {status}")
