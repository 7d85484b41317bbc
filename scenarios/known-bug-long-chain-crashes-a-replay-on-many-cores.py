"""A model of 16 tiles is stepped through 40 days, as a chain of tiny jobs. A replay on 16 cores must not hold a thread for each core
and day: with 64 cores and 170 days that ends the process. GOMAXPROCS stands for the cores. The control has three days."""
import os
import subprocess
import time

from harness.accounts import analyst
from harness.script import CONTROL, ENV, TIDEPOOL, WORK, log_of, need, spawn, verdict

CORES, DAYS = 16, 3 if CONTROL else 40
(WORK / "step.c").write_text(r"""
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(void) {
	char name[64] = "/in/before/";
	int level = 0;
	read(open(strcat(name, getenv("TIDEPOOL_SHARD")), O_RDONLY), &level, 4);
	level++;
	return write(open("/out/state", O_WRONLY | O_CREAT, 0666), &level, 4) != 4;
}
""")
subprocess.run(["clang-19", "--target=wasm32-wasi", "-O2", "-s", "-o", "step.wasm", "step.c"], cwd=WORK, check=True)
for day in range(DAYS):
    before = f'[inputs]\nbefore = {{ export = "day{day - 1}.zip", output = "state", files = "kept{day - 1}" }}\n' if day else ""
    (WORK / "day.toml").write_text(f'kernel = "step.wasm"\nseed = 1\nshards = {CORES}\n[outputs.state]\nreduce = "files"\n' + before)
    result = analyst.must("run", "day.toml", "--cores", 2, "--files", f"kept{day}", "-o", f"day{day}.zip")["result_hash"]
    (WORK / f"day{day - 1}.zip").unlink(missing_ok=True)
ENV["GOMAXPROCS"] = str(CORES)
replay, threads = spawn("replay", TIDEPOOL, "replay", f"day{DAYS - 1}.zip"), 0
while replay.poll() is None:
    threads = max(threads, len(os.listdir(f"/proc/{replay.pid}/task")))
    time.sleep(0.01)
need(replay.returncode == 0 and result in log_of("replay"), log_of("replay")[-300:])
verdict(threads < 10 * CORES, f"the replay of {DAYS} days on {CORES} cores had {threads} threads")
