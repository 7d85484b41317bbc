"""A sealed job has kept files, and three jobs are to read them. The pool's only disk loses the crates. The pool starts `lost files of JOB`,
but goes on leasing the readers' shards, which wait in the agents' slots for the very files that no slot is left to make. The
fleet stands still, and so does another analyst's small job, which reads nothing. `status` gives it no reason.

docs/bulk-data.md: if "every disk has lost a crate of a job that has its result", the pool's job "runs only those shards and their
neighbours. It hands its files over and deletes itself". docs/jobs.md: "Analysts share a busy fleet equally".

--control loses the same crates, but submits the readers once the files are back."""
import sys
import time
from pathlib import Path

from harness.accounts import Account, analyst
from harness.jobs import WIDE, float_job, submit
from harness.machines import start_fleet
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, WORK, Json, kill, need, stop, until, verdict
from harness.status import all_up

PATIENCE = 420 if "--long" in sys.argv else 60
SUMS = "".join(f'[outputs.{name}]\ntype = "{kind}"\nlength = {length}\nreduce = "max"\n'
               for name, kind, length in [("loss", "f64", 1), ("sums", "i64", 4), ("wide", "i64", 4)])


def wide(name: str, kernel: bytes, shards: int, reads: str) -> str:
    (WORK / f"{name}.wasm").write_bytes(kernel)
    (WORK / f"{name}.toml").write_text(
        f'kernel = "{name}.wasm"\nseed = "{name}"\nshards = {shards}\nargs = ["4", "1000"]\n[inputs]\n{reads}\n[outputs.each]\nreduce = "files"\n{SUMS}')
    return submit(WORK / f"{name}.toml")


def submit_readers() -> None:
    for number in range(3):  # This kernel opens /in/fl/0 in place of /in/data.
        wide(f"reader{number}", WIDE.replace(b"data", b"fl/0"), 100, f'fl = {{ job = "{source}", output = "each" }}')


def objects() -> set[Path]:
    return {path for path in data("c1").glob("objects/*") if path.is_file()}


def unfinished() -> list[Json]:
    return [job for who in (analyst, other) for job in who.fetch("GET", "/jobs")["jobs"] if job["state"] != "sealed"]


new_pool(["c1"])
other = Account("other").create()
(WORK / "data").write_text("some data")
source = wide("source", WIDE, 500, 'data = "data"')
uploads = objects()
start_fleet("day", "agents = 12\nseed = 1\n")
need(analyst.wait(source, 90)["state"] == "sealed", "the source did not seal")
stop("day")
crates = need(objects() - uploads, "there are no crates")

if not CONTROL:
    submit_readers()
kill("c1")
for crate in crates:
    crate.unlink()
start("c1")
need(all_up(1), "the pool did not come back")
start_fleet("next-day", "agents = 12\nseed = 1\n")
began = time.monotonic()
time.sleep(3)
if CONTROL:
    until(PATIENCE, lambda: analyst.request("GET", f"/jobs/{source}/kept/each/0")[0] == 200)
    submit_readers()
other.must("submit", float_job("others", 100))

until(PATIENCE, lambda: not unfinished())
left = [f"{job['name']}: {job['accepted']} of {job['shards']}" for job in unfinished()]
verdict(not left, f"unfinished after {time.monotonic() - began:.0f} s: {left}")
