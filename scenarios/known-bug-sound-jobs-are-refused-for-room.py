"""An analyst with a quota of 4 MB submits a job whose map has a million cells, of which all but four are zero. Its result takes
little room, so the pool must take the job. In the control there is no quota."""
from harness.accounts import analyst, operator
from harness.jobs import integer_job
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

QUOTA = 4_000_000
new_pool(["c1"])
start_fleet("fleet", 'agents = 3\nshard_time = "0s"\n')
if not CONTROL:
    operator.fetch("PATCH", "/accounts/analyst", {"quota_bytes": QUOTA})
job = integer_job("map", values=1_000_000)
job.write_text(job.read_text().replace('"1000000", "1000000"', '"1000000", "4"'))
answer = analyst.call("submit", job, "--wait")
stored = sum(account.get("stored_bytes", 0) for account in operator.fetch("GET", "/accounts")["accounts"])
need(stored < QUOTA and (answer["exit"] == 0 or "quota" in answer["error"]), f"with {stored} bytes stored: {answer}")
verdict(answer["exit"] == 0, answer.get("error", f"the job is sealed in {stored} bytes"))
