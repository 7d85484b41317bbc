"""One analyst's job keeps files of 30 MiB, and declared no size for them. It uses up that analyst's quota and waits, as the manual says.
The volunteers lend 200 MiB of disk each. Another analyst, whose quota is untouched, then submits ten shards that keep 80 bytes each.
That job never ends, though every machine is idle and every disk has room. Its `status` gives no reason, and each agent says that it has been sent no work.
It stands until the first analyst or an operator deals with the first job.

Promise: docs/jobs.md, "States": analysts share the fleet equally, and `status` says why a job waits. docs/bulk-data.md, "Room": "every job that
keeps to what it declared can end".

In the control the first analyst cancels the waiting job."""
import time

from harness.accounts import Account, analyst, operator
from harness.jobs import countdown_kernel, upload
from harness.machines import agent, invite
from harness.nodes import new_pool
from harness.script import CONTROL, WORK, need, until, verdict
from harness.status import agent_status, brief, online

MACHINES, SIZE, CAP = [f"a{i}" for i in range(4)], 30 << 20, 200 << 20

new_pool()
for name in MACHINES:
    agent(name, "--invitation", invite("owner-" + name), "--slots", 3)
need(until(60, lambda: all(map(online, MACHINES))), "the machines did not join")
for name in MACHINES:
    analyst.must("agent", "set", "--dir", WORK / name, "--disk", "200MiB")
need(until(30, lambda: all(agent_status(name).get("disk_bytes") == CAP for name in MACHINES)), "the machines did not take their terms")
other = Account("other").create()
operator.must("account", "quota", "analyst", "100MiB")

# The kernel gets 1,100 pages of memory in place of 300, and writes SIZE seeded random bytes to /out/v.
kernel = upload(countdown_kernel(1, SIZE // 8).replace(b"\x05\x04\x01\x00\xac\x02", b"\x05\x04\x01\x00\xcc\x08"))
large = analyst.fetch("POST", "/jobs", {"kernel": kernel, "seed": "1", "key": "large", "shards": 100, "outputs": {"v": {"reduce": "files", "max_size": "32MiB"}}})["job"]
need(until(150, lambda: "quota" in analyst.call("status", large).get("waiting", "")), "the first job does not wait for its quota: " + brief(large))
time.sleep(5)
until(40, lambda: not any(agent_status(name).get("running") for name in MACHINES))
if CONTROL:
    analyst.must("job", "cancel", large)

(WORK / "small.wasm").write_bytes(countdown_kernel(1, 10))
(WORK / "small.toml").write_text('kernel = "small.wasm"\nseed = 1\nshards = 10\n[outputs.v]\nreduce = "files"\n')
small = other.wait(other.must("submit", "small.toml")["job"], 75)
held = [sum(file.stat().st_size for file in (WORK / name).glob("spool/*.files")) >> 20 for name in MACHINES] if small["state"] != "sealed" else []
verdict(small["state"] == "sealed", f"the other analyst's job is {small['state']}, with {small['accepted']} of 10 shards, and its reason is {small.get('waiting')!r}. "
        f"The machines hold {held} MiB of the first: {brief(large)}")
