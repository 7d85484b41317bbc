"""A job's input starts with the bytes PK 07 08 and four zeros. The pool seals it and `export` succeeds, but `replay`, `audit`, `check-seal` and the
replayer for Node all refuse the untouched export. Those of 0.6.0 pass it. The refusal says to repack it by hand.

Promise: the brief: "Regulators may demand a replay years later, and it must produce the same result hash".
Cause: internal/ziplayout checkEnd is new, and only `run -o` sets bundle.Source.ReadsTwice, so a pool writes such archives even for new jobs.

The control's input starts with other bytes."""
from harness.accounts import analyst
from harness.jobs import integer_job, submit
from harness.script import CONTROL, WORK, need, verdict
from harness.up import up

up("--agents", 3, "--coordinators", 1)
path = integer_job("z", input_bytes=10)
(WORK / "z.bin").write_bytes(b"plain data" if CONTROL else b"PK\x07\x08\0\0\0\0rest")
job = submit(path)
need(analyst.wait(job, 60)["state"] == "sealed", "it was not sealed")
analyst.must("export", job, "-o", "z.zip")
got = analyst.call("replay", "z.zip")
verdict(got["exit"] == 0, f"the replay of the pool's export gave: {got.get('error', 'a match')}")
