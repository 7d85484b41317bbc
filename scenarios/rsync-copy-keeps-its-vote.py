"""An earlier copy of a data folder that rsync has put back passes for the original, votes, and a sealed job is lost.

C is down. B's folder is backed up. A job is sealed on A and B. A and B stop, and B's folder is put back as by
`rsync -a --delete --inplace`, which leaves files alone if their size and time are the same. B and C start, and later A.
Only B has lost anything. --control puts the copy back as `cp -a` does. It needs `unshare -rmn` and `ip`."""
import shutil
import time
from pathlib import Path

from harness.accounts import analyst
from harness.jobs import submit_wide
from harness.machines import start_fleet
from harness.nodes import THREE, data, new_pool, start
from harness.script import CONTROL, RUNNING, WORK, isolate, kill, verdict

isolate()


def stamp(file: Path) -> tuple[int, int]:
    return file.stat().st_size, file.stat().st_mtime_ns


def rsync(source: Path, target: Path) -> None:
    for path in sorted(target.rglob("*"), reverse=True):
        if not (source / path.relative_to(target)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    for path in sorted(source.rglob("*")):
        copy = target / path.relative_to(source)
        if path.is_dir():
            copy.mkdir(exist_ok=True)
        elif CONTROL or not copy.exists() or stamp(copy) != stamp(path):
            shutil.copy2(path, copy)


new_pool()
start_fleet("fleet", 'agents = 6\nseed = 1\nshard_time = "1ms"\n')
a, b, c = THREE
time.sleep(2)
kill(c, b)
shutil.copytree(data(b), WORK / "backup")
start(b)
sealed = analyst.wait(submit_wide(100, 3), 60)
assert sealed["state"] == "sealed", sealed
time.sleep(2)
kill(a, b)
rsync(WORK / "backup", data(b))
start(b, c)
time.sleep(8)
early = analyst.request("GET", f"/jobs/{sealed['job']}")[0]
start(a)
for _ in range(30):
    time.sleep(1)
    status, got = analyst.request("GET", f"/jobs/{sealed['job']}")
    if early != 404 and got.get("result_hash") == sealed["result_hash"]:
        verdict(True, f"the pool answered {early} until A was back, and then had the sealed job")
verdict(False, f"the sealed job got {early} from B and C, and gets {status} with A started again. A's exit status is {RUNNING[a].poll()}")
