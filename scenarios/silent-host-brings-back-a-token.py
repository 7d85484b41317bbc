"""Two hosts are copied whole, an analyst is revoked, and the two go back. Only the third knows of the revocation. It is down when `recover` asks,
as one that is slow to start would be, and is then set up afresh. Either way its log is missing, so no word of the operator's may let the copies
go on. After a restore the revoked token must not work. In the control the hosts are copied last, and go on beside the third's own disk."""
import shutil

from harness.accounts import Account, operator
from harness.nodes import THREE, data, etc, new_pool, start_apart
from harness.script import CONTROL, RUNNING, WORK, need, stop, until, verdict
from harness.status import all_up

new_pool(apart=True)
leaver = Account("leaver").create()
hosts = [folder for name in THREE[1:] for folder in (data(name), etc(name))]
if CONTROL:
    operator.insist("account", "revoke", "leaver")
stop(*THREE)
for folder in hosts:
    shutil.copytree(folder, WORK / "copies" / folder.name)
if not CONTROL:
    start_apart(*THREE)
    need(all_up(3), "the pool did not start again")
    operator.insist("account", "revoke", "leaver")
stop(*RUNNING)
for folder in *hosts, data("g1"), etc("g1"):
    shutil.rmtree(folder)
for folder in hosts:
    (WORK / "copies" / folder.name).rename(folder)
start_apart("g1", *(THREE if CONTROL else THREE[1:]))
host = "--config", etc("c2"), "--data", data("c2")
refusal = operator.call("recover", *host, "--lost", "c1").get("error")
need(not (CONTROL and refusal), f"the newest copies were refused: {refusal}")
if refusal:
    need("c1" in refusal and "restore the pool" in refusal, refusal)
    shutil.rmtree(data("c1"))
    shutil.rmtree(etc("c1"))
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
