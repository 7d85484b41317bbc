"""The keys are replaced by the guide while jobs are sealed. The admin host's clock is 3 minutes ahead, or with --behind 3 minutes behind (only
replace-keys sees it, through ptrace; needs cc). Every export should pass replay --pool-keys. With --control the clock is right."""
import sys

from harness.accounts import analyst, operator
from harness.clock import with_clock_ahead
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import THREE, new_pool, start
from harness.script import CONTROL, POOL, need, stop, until, verdict
from harness.status import all_up, doctor

OFF = 0 if CONTROL else -180 if "--behind" in sys.argv else 180
new_pool()
volunteers(3)
exports: list[str] = []


def seal() -> None:
    sealed = analyst.must("submit", integer_job("a", seed=len(exports) + 1), "--wait")["job"]
    exports.append(f"{sealed}.zip")
    analyst.must("export", sealed, "-o", exports[-1])


seal()
for step in (list[str](), ["--finish"]):
    need(until(20, lambda: with_clock_ahead(OFF, "replace-keys", POOL, *step).returncode == 0), "replace-keys failed")
    for name in [*THREE, "g1"]:
        stop(name)
        start(name)
        need(all_up(3), f"{name} did not come back")
    seal()
print("doctor:", doctor()["keys"])
refused = [why for path in exports if (why := operator.call("replay", path, "--pool-keys", POOL / "keys.toml").get("error"))]
verdict(not refused, f"the published keys.toml refuses {len(refused)} of 3 sound exports: {refused[0]}" if refused else "all exports pass")
