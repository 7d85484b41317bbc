"""A screening job with large values fails at a shard. One of its voters had begun to lie, and is then banned.
`outputs` must come to cover all the kept shards, with the sums of a sealed job of just those. In the control nobody lies."""
import time

from harness.accounts import analyst, operator
from harness.jobs import submit_wide
from harness.machines import fleet
from harness.script import CONTROL, need, until, verdict
from harness.up import up

KEPT, WIDTH, HONEST_SECONDS = 24, 40_000, 8


def shown(job: str) -> tuple[object, object]:
    answer = analyst.call("outputs", job)
    return answer.get("provisional_shards"), answer.get("outputs")


up("--agents", 0, "--coordinators", 1)
fleet("sound", 'agents = 4\nseed = 1\nshard_time = "20ms"\n')
lies = "" if CONTROL else f'[[liars]]\nkind = "always"\nshare = 1.0\nafter = "{HONEST_SECONDS}s"\n'
_, (liar,) = fleet("liar", 'agents = 1\nseed = 2\nshard_time = "20ms"\n' + lies)
lies_from = time.monotonic() + HONEST_SECONDS
terms = {"seed": "1", "args": [str(WIDTH), str(KEPT)]}
sealed = submit_wide(KEPT, WIDTH, **terms)
for job in sealed, submit_wide(100, 1), submit_wide(100, 1):  # which earn trust
    need(analyst.wait(job, 60)["state"] == "sealed", "a job was not sealed")
time.sleep(max(0, lies_from - time.monotonic()))
failed = submit_wide(KEPT + 8, WIDTH, assurance="screening", **terms)
need(until(60, lambda: analyst.call("status", failed)["state"] == "failed"), "the job did not fail")
right = KEPT, shown(sealed)[1]
was_right = shown(failed) == right
operator.must("worker", "ban", liar)
is_right = until(30, lambda: shown(failed) == right)
verdict(bool(is_right), f"it shows {shown(failed)[0]} of its {KEPT} kept shards. Right before the ban: {was_right}, and after it: {bool(is_right)}")
