"""A pool is moved without its `members.toml`, and has a coordinator that was planned and never added. It must wait for its operator, name that
host, and go on once the operator has given it up. The control has no such host."""
import shutil

from harness.accounts import operator
from harness.nodes import THREE, data, etc, hosts, new_pool, readyz, start_apart
from harness.script import CONTROL, POOL, WORK, need, stop, verdict
from harness.status import all_up

new_pool(apart=True)
if not CONTROL:
    operator.must("add-host", POOL, "--coordinator", hosts("c4"))
stop(*THREE)
for name in THREE:
    shutil.copytree(data(name).rename(WORK / f"{name}.old"), data(name))
    shutil.rmtree(etc(name))
start_apart(*THREE)
need(not all_up(3, 5), "the pool has guessed that the copies are current")
RECOVER = "recover", "--config", etc("c1"), "--data", data("c1")
answer = operator.call(*RECOVER)
if not CONTROL:
    need(answer.get("error", "").endswith("--lost c4"), f"recover does not ask for the spare: {answer}")
    operator.must(*RECOVER, "--lost", "c4")
verdict(all_up(3, 20), str(readyz("c1")))
