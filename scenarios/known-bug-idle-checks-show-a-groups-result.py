"""On 0.5.0 a job with no `group` reads the result of a group's job, and is sealed while only the group's machines are in the pool.
A volunteer outside the group joins afterwards, and gets nothing, since nothing runs. The pool is upgraded by the changelog's steps:
no such job is "still running", so there is none to cancel. The new release's idle checks then run the sealed job again by themselves,
on any machine, and so hand the group's result to the outsider, which never had it under 0.5.0.

It breaks docs/jobs.md#who-can-see-your-job, "A job that reads the result or the files of a group's job stays in that group", and
CHANGELOG.md, "Such a job now stays in the group. Cancel any that is still running from before the upgrade."

--control names the group in the reader's job file."""
import time

from harness import machines, nodes
from harness.accounts import analyst
from harness.jobs import float_job, submit
from harness.old import OLD, use
from harness.script import CONTROL, TIDEPOOL, WORK, need, stop, until, verdict
from harness.status import all_up, reaches, workers


def holds(machine: str, digest: str) -> list[str]:
    return [str(path.relative_to(WORK)) for path in (WORK / machine).rglob(f"*{digest}*")]


use(OLD)
nodes.new_pool(["c1"])
insiders = ["in0", "in1", "in2"]
for name in insiders:
    machines.agent(name, "--invitation", machines.invite(name, "--group", "insurer"), "--slots", 1)
source = need(reaches(submit(float_job("source", 300, more='group = "insurer"')), ["sealed"], 90), "the group's job did not seal")
analyst.insist("export", source["job"], "-o", "source.zip")
reads = ('group = "insurer"\n' if CONTROL else "") + f'[inputs]\nsource = {{ result = "{source["result_hash"]}", export = "source.zip" }}'
for seed in range(2, 8):  # until the machines have earned trust, and some blocks take two votes
    reader = need(reaches(submit(float_job("reader", 3000, seed=seed, more=reads)), ["sealed"], 90), "the reader did not seal")
    if reader["runs"] < 2.8 * 3000:
        break
else:
    need(False, "no block was sealed on two votes")
secret = analyst.fetch("GET", f"/jobs/{reader['job']}/contract")["inputs"][0]["hash"]
need(holds("in0", secret), "the script cannot find an input in an agent's cache")

machines.agent("outsider", "--invitation", machines.invite("outsider"), "--slots", 1)
need(until(60, lambda: len(workers()) == 4), "the outsider did not join")
time.sleep(3)
need(not holds("outsider", secret), "the outsider had the result before the upgrade")
need(not analyst.insist("job", "list", "--state", "running")["jobs"], "a job is still running")

use(TIDEPOOL)
for name in [*insiders, "outsider"]:
    stop(name)
    machines.agent(name, "--slots", 1)
for name in "g1", "c1":
    stop(name)
    nodes.start(name)
need(all_up(1), "the upgraded pool did not start")
need(until(60, lambda: analyst.request("GET", "/sets?kind=sweep&key=none")[0] == 404), "the rules did not rise")
leaked = until(40, lambda: holds("outsider", secret))
now = analyst.call("status", reader["job"])
verdict(not leaked, f"after the upgrade the machine outside the group holds {leaked or 'nothing'} of the group's result. "
        f"The reader has the group {now.get('group')!r}, and its runs went from {reader['runs']} to {now.get('runs')}")
