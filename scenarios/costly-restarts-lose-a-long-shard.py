"""Three agents restart every 20 s. They must still seal a shard that takes a minute, with the result that an unbroken run gives, and then keep none of its checkpoints.
It takes about four minutes, and as much CPU. With --kill they get no warning, and with --away they stay off for 8 s. In the control they never restart."""
import signal
import sys
import time
from pathlib import Path

from harness.accounts import analyst
from harness.machines import agent, volunteers
from harness.nodes import new_pool
from harness.script import CONTROL, REPOSITORY, WORK, log_of, stop, until, verdict

AGENTS = ("a0", "a1", "a2")
LIFE, SHARD_SECONDS, PATIENCE = 20, 60, 480


def job_of(turns: int) -> Path:
    kernel = REPOSITORY / "internal/lab/sandboxbench/workloads.wasm"
    (WORK / "job.toml").write_text(f'kernel = "{kernel}"\nargs = ["solver", "{turns}"]\nseed = 1\nshards = 1\n[outputs.result]\ntype = "f64"\nlength = 1\nreduce = "sum"\n')
    return WORK / "job.toml"


def seconds_for(job: Path) -> float:
    began = time.monotonic()
    analyst.must("shard", job, 0)
    return time.monotonic() - began


def checkpoints() -> list[Path]:
    return [file for name in AGENTS for file in (WORK / name / "cache" / "checkpoints").glob("*-0-wasmtime*")]  # a check on wazero takes minutes more


TRIAL_TURNS = 8_000
pace = min(seconds_for(job_of(TRIAL_TURNS)) for _ in range(3)) / TRIAL_TURNS
new_pool()
volunteers(len(AGENTS))
job = analyst.insist("submit", job_of(int(SHARD_SECONDS / pace)))["job"]

began, restarts = time.monotonic(), 0
while not until(LIFE, lambda: analyst.insist("status", job)["state"] != "running") and time.monotonic() < began + PATIENCE:
    if not CONTROL:
        stop(*AGENTS, how=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        time.sleep(8 if "--away" in sys.argv else 0)
        for name in AGENTS:
            agent(name, "--slots", 1)
        restarts += 1
status, took = analyst.insist("status", job), time.monotonic() - began
resumes = sum(log_of(name).count("going on from a checkpoint") for name in AGENTS)
story = f"the job is {status['state']} after {took:.0f} s, {restarts} restarts of each agent and {resumes} resumed runs"
if status["state"] != "sealed":
    verdict(False, story)
analyst.insist("export", job, "-o", WORK / "job.zip")
replay = analyst.call("replay", WORK / "job.zip", timeout=PATIENCE)
if replay["exit"] != 0:
    verdict(False, f"{story}, but its replay says {replay}")
verdict(until(2 * SHARD_SECONDS, lambda: not checkpoints()), f"{story}; it replays, and {len(checkpoints())} checkpoints are left")
