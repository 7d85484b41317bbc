"""A model of eight tiles is stepped through three days, as a chain of jobs whose states are 288 MiB a day. `tidepool replay` checks its 24 shards in seconds.
If the temporary folder is full or cannot be written, as in a read-only container, it says nothing and makes each day's files again for every shard of the
next day: over 500 shards, and eight times as many for each further day.

Promise: docs/replay.md, "Kept files": a replay of a chain "also take[s] the time of those earlier shards"."""
import subprocess
import time

from harness.accounts import analyst
from harness.script import CONTROL, ENV, WORK, isolate, new_disk, verdict

isolate()
DAYS = 3
(WORK / "step.c").write_text(r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
	unsigned level = 1 + atoi(getenv("TIDEPOOL_SHARD")), edge;
	for (int tile = 0; tile < 8; tile++) {
		char name[64];
		sprintf(name, "/in/before/%d", tile);
		int in = open(name, O_RDONLY);
		if (in >= 0 && read(in, &edge, 4) == 4) level += edge;
		close(in);
	}
	int out = open("/out/state", O_WRONLY | O_CREAT, 0666);
	return write(out, &level, 4) != 4 || ftruncate(out, 36 << 20);
}
""")
subprocess.run(["clang-19", "--target=wasm32-wasi", "-O2", "-o", "step.wasm", "step.c"], cwd=WORK, check=True)
for day in range(DAYS):
    before = f'[inputs]\nbefore = {{ export = "day{day - 1}.zip", output = "state", files = "kept{(day - 1) % 2}" }}\n' if day else ""
    (WORK / "day.toml").write_text('kernel = "step.wasm"\nseed = 1\nshards = 8\n[outputs.state]\nreduce = "files"\nmax_size = "40MiB"\n' + before)
    analyst.must("run", "day.toml", "--files", f"kept{day % 2}", "-o", f"day{day}.zip")
began = time.monotonic()
analyst.must("replay", f"day{DAYS - 1}.zip", "--cores", 1, "--record", "first.txt")
usual = time.monotonic() - began
if not CONTROL:
    new_disk(WORK / "small", 32)
    ENV["TMPDIR"] = str(WORK / "small")
got = analyst.call("replay", f"day{DAYS - 1}.zip", "--cores", 1, "--record", "second.txt", timeout=4 * usual)
verdict(got["exit"] == 0 or "temporary" in got["error"] or "small" in got["error"], f"with room, the replay takes {usual:.0f} s; this time: {got.get('error', 'it matches')}")
