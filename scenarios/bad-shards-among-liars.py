"""A job with 20 bad shards runs on a fleet whose liars invent failures and hide real ones, and a coordinator is killed meanwhile.
It should seal, name exactly those shards, and replay. With one failure fewer allowed, it should fail at the last of them.
SHARDS in the environment gives another size, which 20 must divide."""
import os
import signal
from pathlib import Path

from harness.accounts import analyst, operator
from harness.jobs import submit
from harness.machines import start_fleet
from harness.script import WORK, need, until, verdict
from harness.status import reaches
from harness.up import up

SHARDS, BAD = int(os.environ.get("SHARDS", "4000")), 20
PERIOD, PATIENCE = SHARDS // BAD, 60 + SHARDS // 2000
KERNEL = Path(__file__).resolve().parent.parent / "docs/vectors/kernel/faulty.wasm"


def job_file(may_fail: int) -> Path:
    path = WORK / f"may-fail-{may_fail}.toml"
    path.write_text(f'kernel = "{KERNEL}"\nargs = ["{PERIOD}", "7"]\nseed = 1\nshards = {SHARDS}\nmay_fail = {may_fail}\n'
                    'outputs.x = { type = "f64", length = 2, reduce = "sum" }\n')
    return path


nodes = up("--coordinators", 3)
start_fleet("fleet", 'agents = 40\nseed = 1\nshard_time = "0s"\n[[liars]]\nkind = "always"\nshare = 0.025\n'
            '[[liars]]\nkind = "same-bug"\nshare = 0.05\nrate = 0.01\n[[liars]]\nkind = "flaky"\nshare = 0.05\nrate = 0.01\n')
job = submit(job_file(BAD))
need(until(PATIENCE, lambda: analyst.call("status", job).get("accepted", 0) > 0), "the job did not start")
os.kill(nodes["c1"]["pid"], signal.SIGKILL)
sealed = reaches(job, ["sealed"], PATIENCE) or analyst.call("status", job)
caught = operator.call("worker", "list", "--standing", "caught").get("workers") or []
need(caught, "no liar was caught")
analyst.call("export", job, "-o", WORK / "job.zip")
replayed = analyst.call("replay", WORK / "job.zip", timeout=PATIENCE)
failed = reaches(submit(job_file(BAD - 1)), ["failed", "sealed"], PATIENCE) or {}

bad = list(range(7, SHARDS, PERIOD))
verdict(sealed.get("failed_shards") == bad == replayed.get("failed_shards") and sealed["result_hash"] == replayed["result_hash"]
        and replayed["outputs"]["x"][0][0] == SHARDS - BAD and failed.get("failed_shard") == bad[-1],
        f"{sealed.get('state')} in {sealed.get('runs')} runs without {sealed.get('failed_shards')}, with {len(caught)} liars caught; "
        f"its replay gave {replayed.get('error') or replayed['result_hash']}; the stricter job is {failed.get('state')} at {failed.get('failed_shard')}")
