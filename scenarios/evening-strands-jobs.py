"""When 70% of a busy pool's machines go silent and stay away, small jobs must still end on the rest, within 90 shard times.
In the control no machines go home."""
import hashlib
import itertools
import json
import statistics
import threading
import time

from harness.accounts import Account, operator
from harness.jobs import INTEGERS, integer_order
from harness.machines import start_fleet
from harness.script import CONTROL, need, until, verdict
from harness.up import up

AGENTS, LEAVING, WAVES = 500, 0.7, 14
EVENING, LAST_SUBMISSION, PATIENCE = 20, 65, 90  # in seconds; a shard takes one

SEEDS = itertools.count(1)


def offer(who: Account, shards: int) -> str:
    who.fetch("PUT", "/blobs/" + hashlib.sha256(INTEGERS).hexdigest(), INTEGERS)
    return str(who.fetch("POST", "/jobs", integer_order(next(SEEDS), shards, 2))["job"])


class SmallJob:
    """Submits a job of ten shards in the background, and times it until it is sealed."""

    def __init__(self, who: Account) -> None:
        self.who, self.job, self.began, self.ended = who, "", time.monotonic(), 0.0
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self) -> None:
        self.job = offer(self.who, 10)
        if self.who.wait(self.job, 300)["state"] == "sealed":
            self.ended = time.monotonic()

    def seconds(self) -> float:
        return (self.ended or time.monotonic()) - self.began


up()
analysts = [Account(f"analyst{i}").create() for i in range(60)]
exodus = "".join(f'[[exodus]]\nafter = "{EVENING + 3 * i / (WAVES - 1):.1f}s"\nshare = {LEAVING / WAVES}\n' for i in range(WAVES))
# Office machines, with their day sped up 60 times.
profile = dict(seed=1, agents=AGENTS, shard_time="1s", slots=[2, 4, 4, 8], platforms=8, speed_sigma=0.5, cost_sigma=0.5,
               leave_per_hour=1.2, stall_per_hour=6.0, stall_for="2s", pause_per_hour=240.0, pause_for="2s", drift_sigma=0.5, drift_every="15s")
start_fleet("fleet", "".join(f"{key} = {json.dumps(value)}\n" for key, value in profile.items())
            + "[offices]\ncount = 40\nshare = 0.8\nlargest = 0.2\n" + ("" if CONTROL else exodus))
began = time.monotonic()
for who in analysts[:3]:
    offer(who, 2_000_000)
time.sleep(EVENING / 2)
small: list[SmallJob] = []
while time.monotonic() < began + LAST_SUBMISSION:
    small.append(SmallJob(analysts[3 + len(small) % 57]))
    time.sleep(0.5)
until(PATIENCE + 1, lambda: all(j.ended for j in small) or any(j.seconds() > PATIENCE for j in small))
need(all(j.job for j in small), "a small job was refused")

left = operator.fetch("GET", "/fleet")
print(f"{left['connected']} machines are connected, and {left['busy']} of their {left['slots']} slots are busy")
need(left["connected"] > AGENTS / 10, "too few machines are left")
unfinished = [j for j in small if not j.ended]
for j in unfinished[:5]:
    record = j.who.fetch("GET", f"/jobs/{j.job}")
    print(f"after {j.seconds():.0f} s:", {k: record.get(k) for k in ("state", "shards", "accepted", "runs", "waiting")})
slowest = max(j.seconds() for j in small)
verdict(slowest <= PATIENCE,
        f"{len(unfinished)} of {len(small)} jobs of ten shards are unfinished; the slowest has taken {slowest:.0f} s, "
        f"and the median of the last ten is {statistics.median(j.seconds() for j in small[-10:]):.0f} s")
