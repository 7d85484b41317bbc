"""A job of 12,000 short shards keeps a file from each, of at most the default 4 MiB. Most are empty, as in dry years, and 32 in a row are full.
The volunteers lend 32 MiB of disk, which is four times what the pool asks of a machine for this job. Having seen only empty files, the pool
cuts the full ones into blocks whose files no machine has room for. Each runs such a block, gives it back, and gets it again, for ever.
The job stops just short of its end, though each of its shards fits on each machine.

Promise: docs/volunteering.md: "If memory or disk runs short, it gives the work back", and the shard runs elsewhere. docs/guarantees.md:
"every job ends, with no operator".

In the control the volunteers lend the default 5 GiB. Needs wat2wasm."""
import subprocess

from harness.accounts import analyst
from harness.jobs import submit
from harness.machines import volunteers
from harness.nodes import new_pool
from harness.script import CONTROL, WORK, log_of, need, until, verdict
from harness.status import agent_status, brief, online

KERNEL = """(module
  (import "wasi_snapshot_preview1" "environ_get" (func $environ (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 65)
  (data (i32.const 0) "v")
  (func (export "_start") (local $at i32) (local $shard i32)
    (drop (call $environ (i32.const 64) (i32.const 128)))
    (loop $find  ;; the value of TIDEPOOL_SHARD follows "ARD="
      (br_if $find (i32.ne (i32.load offset=127 (local.tee $at (i32.add (local.get $at) (i32.const 1)))) (i32.const 0x3d445241))))
    (loop $digit
      (local.set $shard (i32.add (i32.mul (local.get $shard) (i32.const 10)) (i32.sub (i32.load8_u offset=131 (local.get $at)) (i32.const 48))))
      (br_if $digit (i32.load8_u offset=131 (local.tee $at (i32.add (local.get $at) (i32.const 1))))))
    (i32.store (i32.const 8) (i32.const 1024))
    (i32.store (i32.const 12) (select (i32.const 0x400000) (i32.const 0) (i32.lt_u (i32.sub (local.get $shard) (i32.const 3008)) (i32.const 32))))
    (drop (call $random (i32.const 1024) (i32.load (i32.const 12))))
    (drop (call $open (i32.const 4) (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 9) (i64.const 64) (i64.const 0) (i32.const 0) (i32.const 16)))
    (drop (call $write (i32.load (i32.const 16)) (i32.const 8) (i32.const 1) (i32.const 20)))))"""
MACHINES = [f"a{i}" for i in range(4)]


def given_back() -> int:
    return sum(log_of(name).count("leaves no room for the files") for name in MACHINES)


def has_the_full_files() -> bool:
    now = analyst.fetch("GET", f"/jobs/{job}/outputs")
    return bool(now["state"] == "sealed" or now.get("provisional_shards", 0) >= 3008 + 32)


new_pool(["c1"])
volunteers(len(MACHINES))
need(until(60, lambda: all(map(online, MACHINES))), "the machines did not join")
if not CONTROL:
    for name in MACHINES:
        analyst.must("agent", "set", "--dir", WORK / name, "--disk", "32MiB")
    need(until(30, lambda: all(agent_status(name).get("disk_bytes") == 32 << 20 for name in MACHINES)), "the machines did not take their terms")

(WORK / "years.wat").write_text(KERNEL)
subprocess.run(["wat2wasm", "years.wat"], cwd=WORK, check=True)
(WORK / "years.toml").write_text('kernel = "years.wasm"\nseed = 1\nshards = 12000\n[outputs.v]\nreduce = "files"\n')
job = submit(WORK / "years.toml")
need(until(100, lambda: given_back() or has_the_full_files()), "the job is slow for another reason: " + brief(job))
verdict(until(75, has_the_full_files), f"blocks were given back {given_back()} times for their files: {brief(job)}")
