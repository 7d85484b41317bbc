"""Of two coordinators, c2 has been given a bucket and c1, which leads, has not. Removing c1 should work, or say what to do. With --control there is no bucket."""
from harness.accounts import analyst, operator
from harness.bucket import use_bucket
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import new_pool, start
from harness.script import CONTROL, Json, need, stop, until, verdict
from harness.status import all_up, leader

new_pool(["c1", "c2"])
volunteers(3)
analyst.must("submit", integer_job("a", input_bytes=5000), "--wait")
stop("c2")
if not CONTROL:
    use_bucket("c2")
start("c2")
need(all_up(2), "c2 did not come back")
need(until(30, lambda: leader() == "c1" or operator.call("pool", "drain", "c2") and False), "c1 does not lead")
answers: list[Json] = []


def leaves() -> bool:
    answers.append(operator.call("pool", "remove-coordinator", "c1"))
    return not answers[-1]["exit"]


removed = until(45, leaves)
verdict(removed, "c1 has left" if removed else f"{len(answers)} tries in 45 s, with a few KB stored: {answers[-1].get('error')}")
