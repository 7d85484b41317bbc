"""A job reads the files that another kept, so its export holds that job's model as sources/HASH/kernel-submitted.wasm. After the pool has sealed and
exported it, that part is changed: it gets a custom section, the kind that holds the names of functions, the debugging data and the compiler's
name, which a reviewer reads. `inspect --pool-key` and `replay --pool-key` still pass it as the pool's. The same change to the job's own
kernel-submitted.wasm is refused by name. What the model computes cannot be changed in this way.

Promise: docs/replay.md: "An altered, missing or added part is refused by name", and `inspect` shows "that the file is whole, and is what its
signer sealed". (docs/spec.md, "Sources", does say that this part is checked only by admitting it.)

The control changes the job's own kernel-submitted.wasm."""
import zipfile

from harness.accounts import analyst
from harness.jobs import countdown_kernel
from harness.script import CONTROL, WORK, verdict
from harness.up import up

up("--agents", 3, "--coordinators", 1)
(WORK / "k.wasm").write_bytes(countdown_kernel(1, 2))
job = ""
for step in range(2):
    earlier = f'before = {{ job = "{job}", output = "v" }}' if job else ""
    (WORK / "step.toml").write_text(f'kernel = "k.wasm"\nseed = {step}\nshards = 2\n[inputs]\n{earlier}\n[outputs.v]\nreduce = "files"\n')
    job = analyst.insist("submit", "step.toml", "--wait")["job"]
analyst.insist("export", job, "-o", "sound.zip")
key = analyst.must("inspect", "sound.zip")["pool_key"]
with zipfile.ZipFile(WORK / "sound.zip") as sound, zipfile.ZipFile(WORK / "altered.zip", "w") as altered:
    part = next(name for name in sound.namelist() if name.endswith("kernel-submitted.wasm") and name.startswith("sources/") != CONTROL)
    for name in sound.namelist():
        altered.writestr(name, sound.read(name) + (b"\0\x14\x04noteadded afterward" if name == part else b""))
passed = [command for command in ("inspect", "replay") if analyst.call(command, "altered.zip", "--pool-key", key)["exit"] == 0]
verdict(not passed, f"{part} was altered after the export, and with the pool's key it passed {passed or 'nothing'}")
