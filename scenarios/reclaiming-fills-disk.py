"""Twelve paused jobs have their values side by side in the stores, on disks of 320 MiB. Another program leaves each disk 1 MiB, and writes no more.
The analyst makes room by deleting every fourth job. Giving their disk back must not use up the ballast or stop the log, so
100 s later `job cancel` must still work. In the control no job is deleted. Needs unshare."""
import os
import shutil
import time

from harness.accounts import analyst
from harness.jobs import countdown_kernel, upload
from harness.nodes import THREE
from harness.script import CONTROL, POOL, isolate, need, until, verdict
from harness.status import complaints, leader
from harness.up import free_mib, up

isolate()


def fill(name: str, leave_mib: int) -> None:
    """Another program's file takes all but so much of a coordinator's disk."""
    with open(POOL / name / "other-files", "ab") as file:
        size = shutil.disk_usage(POOL / name).free - int(leave_mib * 2**20)
        if size > 0:
            os.posix_fallocate(file.fileno(), file.tell(), size)


def paused_jobs(count: int) -> list[str]:
    """Runs so many jobs side by side, and pauses each once it has about 8 MiB of small values, which the log carries to the store."""
    name = upload(countdown_kernel(2_000_000, 3_800))
    jobs = [need(analyst.request("POST", "/jobs", {
        "kernel": name, "seed": os.urandom(8).hex(), "shards": 300, "max_block": 1, "abreast": True, "limits": {"memory": "64MiB"},
        "outputs": {"v": {"type": "i64", "length": 3_800, "reduce": "max"}}})[1].get("job"), "a job was refused") for _ in range(count)]
    running, deadline = set(jobs), time.monotonic() + 110
    while running and time.monotonic() < deadline:
        time.sleep(0.1)
        for j in list(running):
            if analyst.request("GET", "/jobs/" + j)[1].get("accepted", 0) >= 130:
                analyst.request("PATCH", "/jobs/" + j, {"paused": True})
                running.remove(j)
    need(not running, "the jobs did not get going")
    return jobs


up("--agents", 3, disk_mib=320)
jobs = paused_jobs(12)
time.sleep(20)


def ballast() -> list[int]:
    return [len(list((POOL / n).glob("ballast/*"))) for n in THREE]


print("blob files, in MiB:", [p.stat().st_size >> 20 for p in (POOL / leader()).glob("store-*/*.blob")])
for name in THREE:
    fill(name, 1)
for j in () if CONTROL else jobs[::4]:
    need(analyst.call("job", "cancel", j)["exit"] in (0, 1) and analyst.call("job", "delete", j)["exit"] == 0, "a job could not be deleted")
least_ballast, least_free = ballast(), 1.0
print("ballast files just after the deletions:", least_ballast)
for second in range(1000):
    time.sleep(0.1)
    least_ballast, least_free = [min(pair) for pair in zip(least_ballast, ballast())], min(least_free, *map(free_mib, THREE))
cancelled = until(20, lambda: analyst.call("job", "cancel", jobs[1], timeout=15) and analyst.call("status", jobs[1]).get("state") == "cancelled")
verdict(cancelled and min(least_ballast) > 0, f"of 16 ballast files the disks kept {least_ballast}; the least free was {least_free:.1f} MiB, and now "
        f"{[round(free_mib(n), 1) for n in THREE]}; `job cancel` {'works' if cancelled else 'fails'}; doctor: {complaints()}")
