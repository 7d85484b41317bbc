"""The coordinators are upgraded, and an analyst still has 0.5.0's program, which is the order that the changelog gives. Their `sweep submit`
breaks off after two of four variants. Through the API, as the web page does, they pause the sweep and share it with a reviewer. They then
repeat the command. The last two variants join the set, but run at once, and are hidden from the reviewer.

Promise: docs/jobs.md, "Studies and sweeps as one": `job pause` "applies to all its jobs, and to those that are yet to be submitted", and
`job share` "lets another analyst read all its jobs, later ones too".

With --control the sweep is paused and shared after the repeat."""
import os
import subprocess

from harness.accounts import Account, analyst, operator
from harness.jobs import countdown_job
from harness.nodes import new_pool
from harness.old import OLD
from harness.script import CONTROL, ENV, WORK, need, verdict


def submit(quota: int, expected: int) -> None:
    operator.fetch("PATCH", "/accounts/analyst", {"quota_bytes": quota})
    said = subprocess.run([OLD, "sweep", "submit", sweep, "--id", "towns"], env=ENV | analyst.setting, capture_output=True, text=True, timeout=120)
    need(len(analyst.fetch("GET", "/jobs")["jobs"]) == expected, f"there should be {expected} variants: {said.stderr}")


def pause_and_share() -> None:
    analyst.fetch("PATCH", "/jobs/" + analyst.fetch("GET", "/sets?kind=sweep&key=towns")["job"], {"paused": True, "share": ["reviewer"]})


new_pool(["c1"])
reviewer = Account("reviewer").create()
for name, size in ("a", 100), ("b", 100), ("c", 3 << 20), ("d", 100):
    (WORK / f"{name}.bin").write_bytes(os.urandom(size))
sweep = countdown_job("towns", 4, more='inputs.data = "{town}.bin"\nsweep.town = ["a", "b", "c", "d"]')
submit(2 << 20, 2)
if not CONTROL:
    pause_and_share()
submit(1 << 30, 4)
if CONTROL:
    pause_and_share()
states, shown = [job["state"] for job in analyst.fetch("GET", "/jobs")["jobs"]], len(reviewer.fetch("GET", "/jobs")["jobs"])
verdict(states == ["paused"] * 4 and shown == 4, f"the paused sweep's jobs are {states}, and its reviewer sees {shown} of 4")
