"""A kernel has 100,000 element segments, which is the limit, and 70,000 globals that hold references. It must run, or be refused.
In the control it has one segment."""
import subprocess

from harness.script import CONTROL, ENV, TIDEPOOL, WORK, verdict

(WORK / "huge.wat").write_text(f"""(module
  (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "v")
  (func $nothing)
  {"(elem declare func $nothing)" * (1 if CONTROL else 100_000)}
  {"(global (mut funcref) (ref.func $nothing))" * 70_000}
  (func (export "_start")
    (drop (call $open (i32.const 4) (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 9) (i64.const 64) (i64.const 0) (i32.const 0) (i32.const 16)))))""")
subprocess.run(["wat2wasm", "huge.wat"], cwd=WORK, check=True)
(WORK / "huge.toml").write_text('kernel = "huge.wasm"\nseed = 1\nshards = 1\n[outputs.v]\nreduce = "files"\n')
ran = subprocess.run([TIDEPOOL, "run", "huge.toml"], cwd=WORK, env=ENV, capture_output=True, text=True)
verdict("panicked" not in ran.stderr, f"run exits with {ran.returncode}: {ran.stderr[:300]}")
