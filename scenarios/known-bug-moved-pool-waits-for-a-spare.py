"""A pool that is moved without its `members.toml` waits for a coordinator that was planned and never added, until you delete the file that it names.
The control leaves out the trigger."""
import shutil

from harness.accounts import operator
from harness.nodes import THREE, data, etc, hosts, new_pool, readyz, start_apart
from harness.script import CONTROL, POOL, WORK, stop, verdict
from harness.status import all_up

new_pool(apart=True)
if not CONTROL:
    operator.must("add-host", POOL, "--coordinator", hosts("c4"))
stop(*THREE)
for name in THREE:
    shutil.copytree(data(name).rename(WORK / f"{name}.old"), data(name))
    shutil.rmtree(etc(name))
start_apart(*THREE)
verdict(all_up(3, 20), str(readyz("c1")))
