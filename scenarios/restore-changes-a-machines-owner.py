"""Alice's second machine joins after a backup, and is then invited to a group, which leaves it hers. The pool is restored, and
the machine comes back by itself. It should still be Alice's, or say that it must join again. Otherwise she and Bob make three owners.
With --control, it is never invited to the group."""
import shutil
import time
from typing import Any

from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import agent, join
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, POOL, need, stop, until, verdict
from harness.status import agent_status, all_up, workers

new_pool(["c1"])
alice, bob = operator.must("invite", "create", "alice", "--uses", 2)["invitation"], operator.must("invite", "create", "bob")["invitation"]
group = operator.must("invite", "create", "harbour-study", "--group", "harbour", "--uses", 10)["invitation"]


def connected(count: int, seconds: float = 20) -> Any:
    return until(seconds, lambda: sum(w["connected"] for w in workers().values()) == count)


for name, word in (("alice1", alice), ("bob1", bob)):
    agent(name, "--invitation", word, "--slots", 1)
need(connected(2), "the machines did not join")
operator.must("backup", "pool.backup")
for word in [alice] if CONTROL else [alice, group]:
    join("alice2", word)
    need(connected(3), "the third machine did not join")
    time.sleep(1)
    stop("alice2")
    connected(2)
need(list(workers().values())[2]["owner"] == "alice", "the group's invitation changed its owner")

stop("c1")
shutil.rmtree(data("c1"))
operator.restore("pool.backup", "--config", POOL / "c1", "--data", data("c1"))
start("c1")
operator.must("recover", "--config", POOL / "c1")
need(all_up(1), "the restored pool did not start")
analyst.reissue()
agent("alice2")
need(until(40, lambda: "join" in agent_status("alice2").get("why", "") or connected(3, 0)), "the machine neither came back nor says that it must join again")
need(connected(2, 40) or connected(3, 0), "the first two machines did not come back")
owners = [w["owner"] for w in workers().values()]
path = integer_job("job")
path.write_text('assurance = "strict"\n' + path.read_text())
job = analyst.must("submit", path)["job"]
sealed = until(15, lambda: analyst.call("status", job).get("state") == "sealed")
verdict(set(owners) == {"alice", "bob"}, f"the owners are {owners}, and a strict job {'is sealed by the machines of two people' if sealed else 'waits for a third'}")
