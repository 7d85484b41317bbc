"""All coordinators' hosts go back to earlier copies, and run until a receipt halts the pool. Then only the data folders of two newer hosts are put back,
beside the tallies of the pool that ran meanwhile. The manual's steps, with the restore that `recover` asks for, must bring back the sealed job."""
import shutil

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, data, etc, go_on_from_copies, new_pool, start_apart
from harness.script import WORK, need, stop, verdict
from harness.status import all_up

new_pool(apart=True)
stop(*THREE)
hosts = [folder for name in THREE for folder in (data(name), etc(name))]
for folder in hosts:
    shutil.copytree(folder, WORK / "earlier" / folder.name)
start_apart(*THREE)
need(all_up(3), "the pool did not start again")
volunteers(3)
sealed = analyst.must("submit", integer_job("job"), "--wait")
stop(*THREE)
(WORK / "newer").mkdir()
for folder in hosts:
    folder.rename(WORK / "newer" / folder.name)
    (WORK / "earlier" / folder.name).rename(folder)
start_apart(*THREE)
go_on_from_copies()
need(all_up(3), "the copies did not resume")
need("halted" in str(analyst.call("status", sealed["job"]).get("error")), "the receipt did not halt the pool")
for name in THREE:
    stop(name)
    start_apart(name)
    need(all_up(3), f"{name} did not come back")

stop(*THREE)
for name in THREE:
    shutil.rmtree(data(name))
for name in THREE[:2]:
    (WORK / "newer" / data(name).name).rename(data(name))
start_apart(*THREE)
host = "--config", etc("c1"), "--data", data("c1")
refusal = operator.call("recover", *host, "--lost", "c3").get("error", "")
need("restore the pool" in refusal, f"recover asks for no restore: {refusal}")
stop(*THREE)
operator.restore(*[data(name).rename(WORK / f"{name}.aside") for name in THREE[:2]], *host)
start_apart(*THREE)
operator.insist("recover", *host)
need(all_up(3), "the restore does not serve")
analyst.reissue()
now = analyst.call("wait", sealed["job"])
verdict((now.get("result_hash"), now.get("outputs")) == (sealed["result_hash"], sealed["outputs"]), f"after the restore the job is {now.get('state', now)}")
