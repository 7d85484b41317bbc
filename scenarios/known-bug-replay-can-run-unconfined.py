"""A program that is started through the dynamic loader cannot start itself, as under some emulators. `replay` then runs a stranger's kernel in its own process.

Promise: a replay is confined by default, as an agent's shards are.
Cause: sandbox.Loader.IsolateIfAble falls back on this process, since an export must also replay wherever the program runs.

The control starts the program in the usual way."""
import glob
import subprocess

from harness.accounts import analyst
from harness.jobs import integer_job
from harness.script import CONTROL, ENV, TIDEPOOL, WORK, need, verdict

analyst.must("run", integer_job("small"), "-o", "small.zip")
loader = [] if CONTROL else need(glob.glob("/lib*/ld-linux*.so.*"), "this system has no dynamic loader")[:1]
done = subprocess.run([*loader, TIDEPOOL, "replay", "small.zip"], env=ENV, cwd=WORK, capture_output=True, text=True, timeout=100)
need(done.returncode == 0, done.stderr)
verdict("this account's rights" not in done.stderr, done.stderr or "the replay was confined")
