"""A study's job is sealed, and the study is then kept to a group. Outsiders join, and one of the job's voters is banned.
The recheck must not give the job's input to the outsiders. In the control nobody is banned."""
import os

from harness.accounts import analyst, operator
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet, volunteers
from harness.nodes import new_pool
from harness.script import CONTROL, WORK, kill, need, until, verdict
from harness.status import brief

new_pool(["c1"])
start_fleet("fleet", 'agents = 3\nshard_time = "0s"\n')
upload(INTEGERS)
secret = upload(os.urandom(1000))
study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "river"})["job"]
job = analyst.fetch("POST", "/jobs", integer_order(1, 10, 2) | {"set": study, "place": "years", "inputs": {"data": secret}, "args": list("220001")})["job"]
need(analyst.wait(job, 60)["state"] == "sealed", "the job did not seal")
kill("fleet")
analyst.fetch("POST", "/sets", {"kind": "study", "key": "river", "group": "insurer"})
volunteers(3)
if not CONTROL:
    operator.fetch("PUT", "/workers/1/ban")
leaked = until(30, lambda: [path.relative_to(WORK).parts[0] for path in WORK.glob(f"a?/**/*{secret}*")])
verdict(not leaked, f"these outsiders hold the study's input: {leaked}. The job is {brief(job)}")
