"""A job's input starts with the bytes PK 07 08 and four zeros. `tidepool export` writes a file that replays, but `replay` refuses the one that
the API and the web page give, until it is repacked by hand. That of 0.6.0 passes it.

Promise: the brief: "Regulators may demand a replay years later, and it must produce the same result hash".
Cause: a pool streams an export, so it cannot wrap such an input.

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
analyst.must("replay", "z.zip")
link = analyst.connect()
link.request("GET", f"/api/v1/jobs/{job}/export", headers={"Authorization": "Bearer " + analyst.token()})
(WORK / "page.zip").write_bytes(link.getresponse().read())
got = analyst.call("replay", "page.zip")
verdict(got["exit"] == 0, f"the replay of the pool's export gave: {got.get('error', 'a match')}")
