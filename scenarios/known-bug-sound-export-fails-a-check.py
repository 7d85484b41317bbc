"""A kernel has one function of 260,000 vector operations. The replayer for Node must match its export. In the control it has 1,000."""
import subprocess

from harness.accounts import analyst
from harness.script import CONTROL, REPOSITORY, WORK, verdict

(WORK / "long.wat").write_text(f"""(module
  (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "v")
  (func (export "_start")
    v128.const i64x2 0 0 {"f64x2.sqrt " * (1000 if CONTROL else 260_000)} drop
    (drop (call $open (i32.const 4) (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 9) (i64.const 64) (i64.const 0) (i32.const 0) (i32.const 16)))))""")
subprocess.run(["wat2wasm", "long.wat"], cwd=WORK, check=True)
(WORK / "long.toml").write_text('kernel = "long.wasm"\nseed = 1\nshards = 1\n[outputs.v]\nreduce = "files"\n')
analyst.must("run", "long.toml", "-o", "long.zip")
node = subprocess.run(["node", REPOSITORY / "replayer/replay.js", "long.zip"], cwd=WORK, capture_output=True, text=True)
verdict(node.returncode == 0, f"the replayer exits with {node.returncode}: {(node.stdout + node.stderr)[-200:]}")
