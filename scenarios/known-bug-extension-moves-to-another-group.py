"""A study is run on one insurer's data, in the group "north", and sealed. It is then run again on another insurer's data, in the group
"south". The analyst extends the first run's job. The pool takes that without a word, and gives the extension the group "south". So south's
machines fetch north's confidential input, and keep it in their caches.

Promise: docs/jobs.md, "Who can see your job": "Only machines that the operator invited with `--group insurer` can then fetch its files",
and "A job that reads the result or the files of a group's job stays in that group ... and is refused if it names another".

With --control the second insurer's run is a study of its own."""
import os

from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import agent, invite
from harness.nodes import new_pool
from harness.script import CONTROL, WORK, need, verdict


def run_study(key: str, group: str, portfolio: bytes, seed: int) -> str:
    study = analyst.fetch("POST", "/sets", {"kind": "study", "key": key, "group": group, "places": 1})["job"]
    order = integer_order(seed, 8, 2) | {"args": ["2", "2", "0", "0", "0", "1"], "inputs": {"data": upload(portfolio)}, "set": study, "place": "years"}
    job = analyst.wait(analyst.fetch("POST", "/jobs", order)["job"], 90)
    need(job["state"] == "sealed" and job["group"] == group, f"the run in {group} did not seal: {job}")
    return str(job["job"])


def holders(group: str, secret: bytes) -> list[str]:
    def holds(name: str) -> bool:
        for path in (WORK / name).rglob("*"):
            try:
                if path.is_file() and secret[100:164] in path.read_bytes():
                    return True
            except OSError:
                pass
        return False
    return [f"{group}{i}" for i in range(3) if holds(f"{group}{i}")]


new_pool(["c1"])
for group in "north", "south":
    for i in range(3):
        agent(f"{group}{i}", "--invitation", invite(f"{group}{i}", "--group", group), "--slots", 1)
upload(INTEGERS)
secret = os.urandom(4096)
base = run_study("river", "north", secret, 1)
run_study("other" if CONTROL else "river", "south", os.urandom(4096), 2)
need(holders("north", secret) and not holders("south", secret), "north's input is not just on north's machines")

longer = analyst.call("job", "extend", base, "--shards", 24)
need("unavailable" not in longer.get("error", ""), str(longer))
if longer["exit"]:
    verdict(True, f"the extension was refused: {longer['error']}")
longer = analyst.wait(longer["job"], 90)
leaked = holders("south", secret)
verdict(not leaked and longer.get("group") == "north", f"the extension of north's job is {longer['state']} in the group {longer.get('group')!r}; south's machines with north's input: {leaked}")
