"""A model of four tiles is stepped through six days, as a chain of six jobs. Each shard keeps its tile's state of 36 MiB, and reads a few
bytes of every tile of the day before. That is 24 shards in all, and `tidepool replay` checks the last export in seconds. The replayer for
Node never gives a verdict: it makes each day's files again for every shard of the next day, so about 4^6 shards in place of 24.
Each further day multiplies its time by four.

Promise: docs/replay.md, "Without Tidepool": the replayer "exits with 0 for a match, 1 for a mismatch or a refused file, and 2 if it could
reach no verdict"; "Kept files": a replay of a chain "also take[s] the time of those earlier shards".

Node gets 8 times as long as Tidepool's own replay took, and at least 75 s. The control has tiles of 30 MiB, which fit together, and Node is then about as quick."""
import subprocess
import time

from harness.accounts import analyst
from harness.script import CONTROL, REPOSITORY, WORK, log_of, spawn, until, verdict

DAYS, MEBIBYTES = 6, 30 if CONTROL else 36
(WORK / "step.c").write_text(r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
	unsigned level = 1 + atoi(getenv("TIDEPOOL_SHARD")), edge;
	for (int tile = 0; tile < 4; tile++) {
		char name[64];
		sprintf(name, "/in/before/%d", tile);
		int in = open(name, O_RDONLY);
		if (in >= 0 && read(in, &edge, 4) == 4) level += edge;
		close(in);
	}
	int out = open("/out/state", O_WRONLY | O_CREAT, 0666);
	return write(out, &level, 4) != 4 || ftruncate(out, atoi(argv[1]) << 20);
}
""")
subprocess.run(["clang-19", "--target=wasm32-wasi", "-O2", "-o", "step.wasm", "step.c"], cwd=WORK, check=True)
for day in range(DAYS):
    before = f'[inputs]\nbefore = {{ export = "day{day - 1}.zip", output = "state", files = "kept{(day - 1) % 2}" }}\n' if day else ""
    (WORK / "day.toml").write_text(f'kernel = "step.wasm"\nseed = 1\nshards = 4\nargs = ["{MEBIBYTES}"]\n[outputs.state]\nreduce = "files"\nmax_size = "40MiB"\n' + before)
    result = analyst.must("run", "day.toml", "--files", f"kept{day % 2}", "-o", f"day{day}.zip")["result_hash"]
began = time.monotonic()
analyst.must("replay", f"day{DAYS - 1}.zip", "--cores", 1)
own = time.monotonic() - began
node = spawn("node", "node", REPOSITORY / "replayer/replay.js", f"day{DAYS - 1}.zip", "--threads", 1)
until(max(75, 8 * own), lambda: node.poll() is not None)
verdict(node.poll() == 0 and result in log_of("node"), f"`tidepool replay` matches in {own:.1f} s; after {time.monotonic() - began - own:.0f} s the replayer for Node "
        + ("is still running" if node.poll() is None else f"exits with {node.returncode}: {log_of('node')[-200:]}"))
