"""The coordinators have disks of 256 MiB. A script submits 16 jobs with 16 MB of concat outputs each, and declares none of that.
Some must be sealed, no disk may count as full, and another analyst's job must end.
Each time that the sealed ones are deleted, more must be sealed, until all are. With --small the values are of 32 kB, and with --large of 16 MB.
The control declares the rows, so that those which do not fit are refused. Needs unshare."""
import sys
import time
from typing import Any

from harness.accounts import Account, analyst
from harness.jobs import offer
from harness.script import CONTROL, Json, isolate, need, until, verdict
from harness.status import complaints
from harness.up import free_mib, up

isolate()
least_free = 256.0


def offer_rows(who: Account, shards: int, rows: int) -> Any:
    return offer(who, shards, rows, {"length": 1, "reduce": "concat"}, f"?concat_bytes={8 * rows}" if CONTROL else "")


def wait_until_still(jobs: list[str]) -> list[Json]:
    """Returns the jobs once all have ended, or none has moved for 10 s and one has ended, or none has moved for 90 s."""
    global least_free
    last, moved = None, time.monotonic()
    while True:
        least_free = min(least_free, *map(free_mib, ("c1", "c2", "c3")))
        states = [analyst.request("GET", "/jobs/" + j)[1] for j in jobs]
        if (now := [(s.get("state"), s.get("accepted")) for s in states]) != last:
            last, moved = now, time.monotonic()
        ended = [s.get("state") == "sealed" for s in states]
        if all(ended) or time.monotonic() - moved > (10 if any(ended) else 90):
            return states
        time.sleep(0.2)


up("--agents", 3, disk_mib=256)
other = Account("other").create()
shards = 500 if "--small" in sys.argv else 1 if "--large" in sys.argv else 40
answers = [offer_rows(analyst, shards, 2_000_000 // shards) for _ in range(16)]
left = need([a["job"] for a in answers if "job" in a], f"no job was accepted: {answers[0]}")
accepted, rounds = len(left), []
while left:
    states = wait_until_still(left)
    sealed = [s["job"] for s in states if s.get("state") == "sealed"]
    reasons = {s.get("waiting") for s in states if s.get("state") != "sealed"}
    rounds.append(len(sealed))
    print("accepted:", [s.get("accepted") for s in states], flush=True)
    if not sealed or least_free < 16:
        verdict(False, f"{rounds} were sealed, and {least_free:.0f} MiB were free; the rest have accepted {[s.get('accepted') for s in states]}, and say {reasons}; doctor: {complaints()}")
    small = offer_rows(other, 3, 10)
    if "job" not in small or not until(20, lambda: other.request("GET", "/jobs/" + small["job"])[1].get("state") == "sealed"):
        verdict(False, f"another analyst's small job did not end: {small.get('error') or other.request('GET', '/jobs/' + small['job'])[1].get('waiting')}")
    for j in sealed:
        analyst.call("job", "delete", j)
        left.remove(j)
verdict(True, f"{accepted} jobs were accepted, and sealed in rounds of {rounds}; at least {least_free:.0f} MiB were free")
