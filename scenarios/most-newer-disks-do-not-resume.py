"""All coordinators' hosts go back to earlier copies, and run until a receipt halts the pool. Two of the three newer hosts are put back, and all are restarted together.
After `recover`, the pool should resume with its sealed job. With --control, all three are put back."""
import shutil
import time

from harness.accounts import analyst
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
    stop(*THREE)
    shutil.rmtree(data("c3"))
    start_apart(*THREE)
    go_on_from_copies()
resumed = until(30, lambda: analyst.call("status", sealed).get("state") == "sealed")
verdict(bool(resumed), "the pool resumed with the job" if resumed else f"two of the three newer disks are back, and the pool does not resume, even with c3 emptied: {analyst.call('status', sealed).get('error')!r}")
