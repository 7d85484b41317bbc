"""On 0.5.0, a job with no group reads the result of a group's job, and is screened while only the group's machines are in the pool.
After the upgrade those go, outsiders join, and the analyst seals the job. That must not give the group's result to the outsiders.
In the control the job names the group."""
from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import agent, invite, volunteers
from harness.nodes import new_pool, start
from harness.old import OLD, use
from harness.script import CONTROL, TIDEPOOL, WORK, need, stop, until, verdict
from harness.status import all_up, reaches

INSIDERS = ("in0", "in1", "in2")
use(OLD)
new_pool(["c1"])
for name in INSIDERS:
    agent(name, "--invitation", invite(name, "--group", "insurer"), "--slots", 1)
source = need(reaches(submit(float_job("source", 10, more='group = "insurer"')), ["sealed"], 90), "the group's job did not seal")
analyst.insist("export", source["job"], "-o", "source.zip")
keys = 'assurance = "screening"\n' + ('group = "insurer"\n' if CONTROL else "")
reader = submit(float_job("reader", 300, seed=2, more=keys + f'[inputs]\nsource = {{ result = "{source["result_hash"]}", export = "source.zip" }}'))
need(reaches(reader, ["screened"], 90), "the reader was not screened")
secret = analyst.fetch("GET", f"/jobs/{reader}/contract")["inputs"][0]["hash"]

stop(*INSIDERS, "g1", "c1")
use(TIDEPOOL)
start("c1", "g1")
need(all_up(1) and until(60, lambda: analyst.request("GET", "/sets?kind=sweep&key=none")[0] == 404), "the rules did not rise")
operator.insist("pool", "idle-checks", "off")
volunteers(3)
answer = analyst.request("POST", f"/jobs/{reader}/seal")
leaked = until(20, lambda: [path.relative_to(WORK).parts[0] for path in WORK.glob(f"a?/**/*{secret}*")])
verdict(not leaked, f"the seal got {answer[0]}, and these outsiders hold the group's result: {leaked}")
