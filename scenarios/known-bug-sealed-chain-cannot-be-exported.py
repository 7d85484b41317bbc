"""Eight jobs form a chain: each reads the files that the one before it kept, and all read one folder of 100,000 terrain tiles. Every job is far
within the limits, and the pool accepts and seals all eight. But the last can never be exported: `export` stops after 127 MiB with "the job and
its sources have more input files than an export can list". So its sealed result cannot be replayed, or shown to a regulator. Nothing warns of that
at `submit`, and no document names the limit.

Promise: the brief: "Regulators may demand a replay years later". docs/job-file.md, Limits: "jobs whose files a job reads, counting theirs in turn:
1,024. Their files count towards no limit on inputs", and "The later job's export holds the earlier job's kernel and inputs too".

The control's chain has three jobs."""
import os

from harness.accounts import analyst
from harness.jobs import countdown_kernel
from harness.script import CONTROL, WORK, need, verdict
from harness.up import up

(WORK / "k.wasm").write_bytes(countdown_kernel(1, 2))
for x in range(100):
    (folder := WORK / "tiles" / str(x)).mkdir(parents=True)
    (first := folder / f"dem_{x:03}_0000.tif").write_bytes(b"tile")
    for y in range(1, 1000):
        os.link(first, folder / f"dem_{x:03}_{y:04}.tif")  # which takes no room
up("--agents", 3, "--coordinators", 1)
job, steps = "", 3 if CONTROL else 8
for step in range(steps):
    earlier = f'before = {{ job = "{job}", output = "v" }}' if job else ""
    (WORK / "step.toml").write_text(f'kernel = "k.wasm"\nseed = {step}\nshards = 2\n[inputs]\ntiles = "tiles"\n{earlier}\n[outputs.v]\nreduce = "files"\n')
    made = analyst.call("submit", "step.toml", timeout=120)
    if made["exit"]:
        need(step > 1 and "export" in made["error"], f"job {step + 1}: {made}")
        verdict(True, f"job {step + 1} was refused before it ran: {made['error']}")
    job = made["job"]
    need(analyst.wait(job, 120)["state"] == "sealed", f"job {step + 1} was not sealed")
exported = analyst.call("export", job, "-o", "last.zip", timeout=150)
need(exported["exit"] >= 0, str(exported))
checked = exported if exported["exit"] else analyst.call("replay", "last.zip", timeout=150)
need(checked["exit"] >= 0, str(checked))
verdict(checked["exit"] == 0, f"all {steps} jobs are sealed, and the export and replay of the last gave: {checked.get('error', 'a match')}")
