"""Volunteers lend 128 MiB each. A kernel recurses deeply in a long function, so the second engine checks it on its interpreter.
No agent may pass its cap by more than the 64 MiB that it needs itself. In the control the recursion is shallow."""
import subprocess
import time
from collections import Counter

from harness.accounts import analyst
from harness.jobs import submit
from harness.machines import volunteers
from harness.nodes import new_pool
from harness.script import CONTROL, RUNNING, WORK, log_of, need, until, verdict
from harness.status import agent_status, online

MACHINES, CAP_MIB, OWN_MIB = [f"a{i}" for i in range(4)], 128, 64
STEP = "(local.set $sum (i64.add (i64.and (local.get $sum) (i64.const 1)) (i64.or (call $same (local.get $sum)) (i64.const 1))))"


def largest_agent_mib() -> int:
    sessions = Counter[int]()
    for line in subprocess.check_output(["ps", "-o", "sid=,rss=", "-s", ",".join(str(RUNNING[name].pid) for name in MACHINES)], text=True).splitlines():
        session, kibibytes = map(int, line.split())
        sessions[session] += kibibytes
    return max(sessions.values()) >> 10


(WORK / "deep.wat").write_text(f"""(module
  (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "v")
  (func $same (param i64) (result i64) (local.get 0))
  (func $long (param $depth i32) (param $sum i64) (result i64)
    (if (local.get $depth) (then (local.set $sum (call $long (i32.sub (local.get $depth) (i32.const 1)) (local.get $sum)))))
    (if (i32.eqz (i32.and (local.get $depth) (i32.const 15))) (then {STEP * 1200}))
    (local.get $sum))
  (func (export "_start")
    (drop (call $long (i32.const {100 if CONTROL else 39_000}) (i64.const 0)))
    (drop (call $open (i32.const 4) (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 9) (i64.const 64) (i64.const 0) (i32.const 0) (i32.const 16)))))""")
subprocess.run(["wat2wasm", "deep.wat"], cwd=WORK, check=True)
(WORK / "deep.toml").write_text('kernel = "deep.wasm"\nseed = 1\nshards = 1\nlimits.memory = "1MiB"\n[outputs.v]\nreduce = "files"\n')
new_pool(["c1"])
volunteers(len(MACHINES))
need(until(60, lambda: all(map(online, MACHINES))), "the machines did not join")
for name in MACHINES:
    analyst.must("agent", "set", "--dir", WORK / name, "--memory", f"{CAP_MIB}MiB")
need(until(30, lambda: all(agent_status(name).get("memory_bytes") == CAP_MIB << 20 for name in MACHINES)), "the machines did not take their terms")
idle = peak = largest_agent_mib()
job, deadline = submit(WORK / "deep.toml"), time.monotonic() + 50
while not analyst.fetch("GET", "/jobs/" + job).get("second_engine", {}).get("confirmed"):
    if time.monotonic() >= deadline - 1 and all("giving a lease back" in log_of(name) for name in MACHINES):
        break  # no agent has the memory for the check
    need(time.monotonic() < deadline, "the second engine did not check the job")
    peak = max(peak, largest_agent_mib())
verdict(peak - idle <= CAP_MIB + OWN_MIB, f"an agent with a cap of {CAP_MIB} MiB grew from {idle} to {peak} MiB")
