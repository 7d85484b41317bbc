"""On 0.5.0 a flood study is sealed while only the insurer's machines are in the pool. Before volunteers are invited, its analyst sets
`pool.group` and runs it again, as the guide says. A volunteer joins, and gets nothing. The pool is upgraded. Idle checks then run the
study's first jobs again by themselves, on the volunteer's machine, which so gets the study's inputs, with the buildings' places and values.

Promise: docs/flood.md: "set `pool.group` for confidential data. The next run then cancels the study's unfinished jobs that are not kept to
that group, and idle machines stop checking its sealed ones." The changelog's steps for the upgrade do not warn of it, and
`pool idle-checks off` is refused until the rules have risen, which is when the checks start.

--control has `pool.group` from the first run."""
import time

from harness import machines, nodes
from harness.accounts import analyst, operator
from harness.flood import HEADER, grid, write, write_curves
from harness.jobs import float_job, submit
from harness.old import OLD, use
from harness.script import CONTROL, TIDEPOOL, WORK, need, stop, until, verdict
from harness.status import reaches, workers

GROUP = 'pool.group = "insurer"\n'
STUDY = """seed = 1
years = 100000
years_per_shard = 50
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
flows = { unit = "m3/s", log_mean = 2.1, log_sd = 0.2, log_skew = 0, sizes = 8, extra_sizes = 4 }
inflow = { edge = "west", from = 180, to = 220 }
outflow = [{ edge = "east", from = 0, to = 400, slope = 0.002 }]
"""
write_curves((0, 0), (1, 40), (3, 80))
grid("t.asc", 30, 20, 20, lambda x, y: 4 - 0.002 * x + 0.01 * abs(y - 200) - (2 if abs(y - 200) < 20 else 0))
write("b.csv", HEADER + "".join(f"h{x}_{y},{x},{y},RES,0.1,200000,100000\n" for x in (210, 310, 410) for y in (230, 250)))

use(OLD)
nodes.new_pool(["c1"])
insiders = ["in0", "in1", "in2"]
for name in insiders:
    machines.agent(name, "--invitation", machines.invite(name, "--group", "insurer"), "--slots", 1)
need(reaches(submit(float_job("earns-trust", 300, more='group = "insurer"')), ["sealed"], 90), "the first job did not seal")
for terms in GROUP if CONTROL else "", GROUP:
    write("study.toml", STUDY + terms)
    analyst.insist("flood", "run", "study.toml")
jobs = analyst.fetch("GET", "/jobs")["jobs"]
secrets = {i["hash"]: i["name"] for job in jobs for i in analyst.fetch("GET", f"/jobs/{job['job']}/contract").get("inputs") or []}


def held(machine: str) -> list[str]:
    return sorted({name for digest, name in secrets.items() if any((WORK / machine).rglob(f"*{digest}*"))})


need(held("in0"), "the script cannot find an input in an agent's cache")
machines.agent("outsider", "--invitation", machines.invite("outsider"), "--slots", 1)
need(until(60, lambda: len(workers()) == 4), "the outsider did not join")
time.sleep(3)
need(not held("outsider"), "the outsider had the inputs before the upgrade")

use(TIDEPOOL)
for name in *insiders, "outsider":
    stop(name)
    machines.agent(name, "--slots", 1)
for name in "g1", "c1":
    stop(name)
    nodes.start(name)
need(until(60, lambda: operator.call("pool", "status").get("rules", 0) > 4), "the rules did not rise")
until(25, lambda: held("outsider"))
time.sleep(1)
verdict(not held("outsider"), f"after the upgrade, the machine outside the group holds these inputs of the study: {held('outsider')}")
