"""A study with no group has a job that fails at its shard 200, and keeps those before it. The analyst sees that the data is confidential,
and opens the study again with a group. Later they `stop` the failed job to seal its first shards, as the manual advises. That makes a new
job in the study with no group, and volunteers outside the group, who joined since, fetch and run it. `seal` and `job extend` keep such a
job from them.

Promise: docs/api.md, "Sets": each job "gets the set's group".

With --control the study has its group from the start."""
from harness.accounts import analyst
from harness.jobs import submit_wide
from harness.machines import invite, start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, stop, verdict

new_pool(["c1"])
start_fleet("insiders", 'agents = 4\nshard_time = "0s"\n', "--invitation", invite("insurer", "--group", "insurer", "--owner-each", "--uses", 4))
study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "river", "group": "insurer" * CONTROL})["job"]
failed = submit_wide(100_000, 4, args=["4", "200"], set=study, place="years")
need(analyst.wait(failed, 90).get("kept_shards"), "the job kept no shards")
analyst.fetch("POST", "/sets", {"kind": "study", "key": "river", "group": "insurer"})
stop("insiders")

start_fleet("outsiders", 'agents = 4\nseed = 2\nshard_time = "0s"\n')
shorter = analyst.call("stop", failed, "--shards", 200)
need("unavailable" not in shorter.get("error", ""), str(shorter))
if shorter["exit"]:
    verdict(True, f"the stop was refused: {shorter['error']}")
before, now = analyst.fetch("GET", f"/jobs/{failed}")["runs"], analyst.wait(shorter["job"], 30)
verdict(now["runs"] <= before, f"the study's new job has the group {now.get('group')!r}, and is {now['state']} after {now['runs'] - before} runs by outsiders")
