"""A model is stepped through time by a chain of 30 jobs of one shard each. A step sets up its grid of 128 MiB, opens the state that the step before
it kept, and keeps its own. Each job runs in the default 256 MiB, on a machine with 2 GiB. But `replay` of the last, even with --cores 1, needs the
memory of all 30 steps at once, about 4 GiB, and on that machine it gives no verdict. A year of daily steps would need 46 GiB for each core, and no
flag lowers that: --part, `audit` and `shard` go down the same chain.

Promise: the brief: "Regulators may demand a replay years later, and it must produce the same result hash". docs/job-file.md allows chains of 1,024
jobs, and docs/replay.md, "Kept files", says only that such replays "also take the time of those earlier shards".

A limit on the data segment stands in for the machine's memory. The control's chain has three jobs."""
import resource

from harness.accounts import analyst
from harness.script import CONTROL, WORK, need, verdict

# It fills 128 MiB of its memory, opens /in/before/0, and makes an empty /out/state.
STEP = bytes.fromhex(
    "0061736d0100000001110260097f7f7f7f7f7e7e7f7f017f60000002240116776173695f736e617073686f745f707265766965773109706174685f6f70656e00"
    "0003020101050401008110071302066d656d6f72790200065f737461727400010a3e013c0041808004410141808080c000fc0b00410341004125410841004202"
    "42004100410810001a4104410041204105410142c00042004100410810001a0b0b13010041200b0d73746174656265666f72652f30")
resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
(WORK / "k.wasm").write_bytes(STEP)
steps = 3 if CONTROL else 30
for step in range(steps):
    earlier = f'before = {{ export = "{step - 1}.zip", output = "state", files = "kept{step - 1}" }}' if step else ""
    (WORK / "step.toml").write_text(f'kernel = "k.wasm"\nseed = {step}\nshards = 1\n[inputs]\n{earlier}\n[outputs.state]\nreduce = "files"\n')
    ran = analyst.must("run", "step.toml", "--cores", 1, "--files", f"kept{step}", "-o", f"{step}.zip")
each = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10
replayed = analyst.call("replay", f"{steps - 1}.zip", "--cores", 1, timeout=150)
need("no answer in" not in replayed.get("error", ""), str(replayed))
peak = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10
verdict(replayed["exit"] == 0 and replayed["result_hash"] == ran["result_hash"],
        f"each of {steps} jobs ran in {each} MiB. The replay of the last came to {peak} MiB, and gave: {replayed.get('error', 'a match')[-160:]}")
