"""Each variant of a sweep is extended twice, as the manual describes, and `sweep stop` is then run with no length. It must stop the sweep.
With --one, only variant 2 is extended, once. Usage: NAME.py BINARIES [--control] [--one]. The control extends each variant once."""
import sys

from harness.accounts import analyst
from harness.jobs import countdown_job
from harness.machines import invite, join
from harness.nodes import new_pool
from harness.script import CONTROL, give_up, until, verdict

new_pool(["c1"])
for name in ("a", "b", "c"):
    join(name, invite(name))
analyst.insist("sweep", "submit", countdown_job("j", 4, turns=3000000, more='args = ["{rate}"]\n[sweep]\nrate = [1, 2]'), "--id", "s")
bases = [row[-2] for row in analyst.insist("sweep", "table", "s", "--wait")["rows"]]
one = "--one" in sys.argv and not CONTROL
first = [analyst.insist("job", "extend", base, "--shards", 1000000)["job"] for base in bases[one:]]
for base in [] if CONTROL or one else bases:
    analyst.insist("job", "extend", base, "--shards", 2000000)
until(90, lambda: all(analyst.call("status", j).get("accepted", 0) >= 300 for j in first)) or give_up("the extensions do not run")
answers = [analyst.call("sweep", "stop", "s") for _ in range(2)]
left = [(j["shards"], j["accepted"]) for j in analyst.insist("job", "list", "--state", "running", "--label", "sweep:s")["jobs"] if j["shards"] >= 1000000]
verdict(not left, f"sweep stop said {answers[-1].get('error')!r}. Still running, as (shards, accepted): {left}")
