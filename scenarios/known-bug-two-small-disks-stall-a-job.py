"""Two of five machines lend room for only eight of a job's files, and one of the others stops. The job must still end."""
import sys
import time

from harness import machines
from harness.accounts import analyst, operator
from harness.jobs import countdown_kernel, submit
from harness.machines import invite, join
from harness.script import CONTROL, WORK, log_of, need, stop, until, verdict
from harness.status import agent_status, brief, complaints
from harness.up import up

SIZE, SHARDS, TERMS = 256 << 10, 900, machines.TERMS
up()
for i, disk in enumerate(["5GiB"] * 3 + ["5GiB" if CONTROL else "2MiB"] * 2):
    machines.TERMS = TERMS.replace('disk = "0"', f'disk = "{disk}"')
    join(f"a{i}", invite(f"owner{i}"))
(WORK / "maps.wasm").write_bytes(countdown_kernel(1, SIZE // 8))
(WORK / "maps.toml").write_text(f'kernel = "maps.wasm"\nseed = 1\nshards = {SHARDS}\nlimits.memory = "64MiB"\n[outputs.v]\nreduce = "files"\nmax_size = "{SIZE}"\n')
job, began = submit(WORK / "maps.toml"), time.monotonic()
need(until(90, lambda: analyst.fetch("GET", f"/jobs/{job}")["accepted"] >= SHARDS // 3), f"the job did not start: {brief(job)}")
if "--stay" not in sys.argv:
    stop("a0")
state = analyst.wait(job, 60)["state"]
verdict(state == "sealed", f"after {time.monotonic() - began:.0f} s: {brief(job)}; doctor: {complaints()}; agents: {[agent_status(f'a{i}') for i in (1,3,4)]}")
