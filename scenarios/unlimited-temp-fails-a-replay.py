"""A job reads 320 MiB of an earlier job's files. Its export must replay with the temporary folder on a file system that states no size,
as a tmpfs with size=0, a ramfs and some FUSE mounts do. The control's temporary folder states 2 GiB."""
import subprocess

from harness.accounts import analyst
from harness.script import CONTROL, ENV, WORK, isolate, new_disk, verdict

isolate()
(WORK / "step.c").write_text(r"""
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
	int sum = 1, out = open("/out/state", O_WRONLY | O_CREAT, 0666);
	for (int i = 0; argc > 1 && i < 80; i++) {
		char name[64];
		sprintf(name, "/in/before/%d", i);
		int level = 0, in = open(name, O_RDONLY);
		read(in, &level, 4);
		close(in);
		sum += level;
	}
	return write(out, &sum, 4) != 4 || (argc < 2 && ftruncate(out, 4 << 20));
}
""")
subprocess.run(["clang-19", "--target=wasm32-wasi", "-O2", "-s", "-o", "step.wasm", "step.c"], cwd=WORK, check=True)
OUTPUT = '[outputs.state]\nreduce = "files"\nmax_size = "4MiB"\n'
(WORK / "a.toml").write_text('kernel = "step.wasm"\nseed = 1\nshards = 80\n' + OUTPUT)
(WORK / "b.toml").write_text('kernel = "step.wasm"\nseed = 1\nshards = 24\nargs = ["read"]\n' + OUTPUT + '[inputs]\nbefore = { export = "a.zip", output = "state", files = "a" }\n')
for job in "ab":
    analyst.must("run", f"{job}.toml", "--files", job, "-o", f"{job}.zip")
new_disk(WORK / "tmp", 2048 if CONTROL else 0)
ENV["TMPDIR"] = str(WORK / "tmp")
got = analyst.call("replay", "b.zip")
verdict(got["exit"] == 0, got.get("error", "a match")[-330:])
