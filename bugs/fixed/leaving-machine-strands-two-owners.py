#!/usr/bin/env python3
"""A pool of three owners has shrunk to two, whose machines are all trusted: ann has one, and lab has two. In the middle of a job,
one of lab's machines runs `tidepool leave`. The job must be sealed.
--newcomer shows the other symptom: no machine leaves, but lab adds one before the job.
--control only switches that machine off.
Usage: leaving-machine-strands-two-owners.py BINARIES [--newcomer] [--control]"""
import atexit
import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, NoReturn

BIN = Path(sys.argv[1]).resolve()
CONTROL = "--control" in sys.argv
TIDEPOOL = str(BIN / "tidepool")
WORK = Path(tempfile.mkdtemp(prefix="case-"))
POOL = WORK / "pool"
os.environ["XDG_CACHE_HOME"] = str(WORK / "cache")
CHILDREN: list[subprocess.Popen[bytes]] = []
# Its arguments: how many f64 outputs, the values in each, how many of those are random, a slow shard, and the turns of its busy loop.
(WORK / "k.wasm").write_bytes(base64.b64decode("AGFzbQEAAAABKQZgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gAX8Bf2AAAGABfwF+AtMBBhZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGFyZ3NfZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQtlbnZpcm9uX2dldAAAFndhc2lfc25hcHNob3RfcHJldmlldzEKcmFuZG9tX2dldAAAFndhc2lfc25hcHNob3RfcHJldmlldzEJcGF0aF9vcGVuAAEWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQhmZF93cml0ZQACFndhc2lfc25hcHNob3RfcHJldmlldzEIZmRfY2xvc2UAAwMDAgQFBQMBAAIGCAF/AUHgkAQLBxMCBm1lbW9yeQIABl9zdGFydAAGCsEEAt8DAgh/BH4jAEEgayIAJABBgAhBwAgQABpBwAxB4AwQARpBdCEBA0AgAQRAAkAgAUHMDGooAgAiAi0ACUHTAEcNACACLQAKQcgARw0AIAIQByEICyABQQRqIQEMAQUCQEGECCgCABAHIQlBiAgoAgAQB0GMCCgCABAHIQsgAEEYakEIEAIapyEBQZAIKAIAEAcgCFINACAAQgE3AxBBlAgoAgAQByEIA0AgCFANASAAIAggACkDEEIDfnw3AxAgCEIBfSEIDAALAAsLCyAJpyEFIAunIQYgAUEDdCEHIAFBDXZBAWpAAEEQdCEEA0AgAyAFRwRAIAQhAiAGIQEDQCABBEAgACAAKQMYQuuH1oXoyKHk4QB9Igg3AxggAiAIQh6IIAiFQrnLk+fR7ZGsv39+IghCG4ggCIVC66PEmbG3kuiUf34iCEL/////////n4B/gyAIQh+IhUKAgICAgICAgMAAhDcDACACQQhqIQIgAUEBayEBDAEFIAAgA0HhAGo6AA9BBEEAIABBD2pBAUEJQsAAQgBBACAAQQhqEAMaIAAgBzYCFCAAIAQ2AhAgACgCCCAAQRBqQQEgAEEEahAEGiAAKAIIEAUaIANBAWohAwwDCwALAAsLIABBIGokAAteAgJ/AX4DQAJAIABBAWohASAALQAAIgJFDQAgASEAIAJBOmtB/wFxQfYBSQ0BCwsDQCACBEAgA0IKfiACrUI4hkI4h3xCMH0hAyABLQAAIQIgAUEBaiEBDAELCyADCw=="))


def end(child: subprocess.Popen[bytes]) -> None:
    if child.poll() is None:
        child.send_signal(signal.SIGCONT)
        child.terminate()
        try:
            child.wait(10)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)


@atexit.register
def clean_up() -> None:
    for child in reversed(CHILDREN):
        end(child)
    shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(ok: bool, text: str) -> NoReturn:
    print(("PASS: " if ok else "FAIL: ") + text, flush=True)
    sys.exit(0 if ok else 1)


def setup(ok: Any, text: str) -> Any:
    if not ok:
        print("SETUP: " + text, flush=True)
        sys.exit(2)
    return ok


def spawn(argv: list[Any], log: str) -> subprocess.Popen[bytes]:
    with open(WORK / log, "a") as out:
        CHILDREN.append(subprocess.Popen([str(a) for a in argv], stdout=out, stderr=out, start_new_session=True, env=os.environ | {"TMPDIR": str(WORK)}))
    return CHILDREN[-1]


def until(seconds: float, probe: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def call(*args: Any, who: str = "analyst") -> Any:
    env = os.environ | {"TIDEPOOL_CONFIG": str(POOL / f"{who}.toml")}
    try:
        return json.loads(subprocess.run([TIDEPOOL, *map(str, args), "--json"], env=env, cwd=WORK, capture_output=True, text=True, timeout=60).stdout)
    except (subprocess.TimeoutExpired, ValueError) as error:
        return {"error": type(error).__name__}


def up() -> None:
    spawn([TIDEPOOL, "up", "--dir", POOL], "up.log")
    setup(until(60, (POOL / "pool.json").exists), "the pool did not start")


def workers() -> dict[int, Any]:
    return {w["id"]: w for w in call("worker", "list", who="operator").get("workers") or []}


def fleet(name: str, text: str) -> tuple[subprocess.Popen[bytes], list[int]]:
    """Starts machines that each have their own owner, and returns their process and their ids."""
    before = workers()
    (WORK / f"{name}.toml").write_text(text)
    (WORK / f"{name}.log").write_text("")
    child = spawn([BIN / "tidelab", "fleet", "--dir", POOL, "--profile", WORK / f"{name}.toml"], f"{name}.log")
    setup(until(60, lambda: "ready" in (WORK / f"{name}.log").read_text()), "the fleet did not join")
    return child, [w for w in workers() if w not in before]


def job_file(name: str, shards: int, seed: int = 1, more: str = "", slow: tuple[int, int] = (0, 0)) -> Path:
    args = json.dumps([str(a) for a in (1, 4, 4, *slow)])
    path = WORK / f"{name}.toml"
    path.write_text(f'kernel = "k.wasm"\nseed = {seed}\nshards = {shards}\nargs = {args}\n{more}\n[outputs.a]\ntype = "f64"\nlength = 4\nreduce = "sum"\n')
    return path


def submit(path: Path) -> str:
    job = call("submit", path)
    return str(setup(job.get("job"), f"submit: {job.get('error')}"))


def reaches(job: str, states: list[str], seconds: float) -> Any:
    """Returns the job once it is in one of some states."""
    return until(seconds, lambda: (now := call("status", job)).get("state") in states and now)


def machine(name: str, owner: str) -> subprocess.Popen[bytes]:
    invitation = setup(call("invite", "create", owner, who="operator").get("invitation"), "no invitation")
    child = spawn([TIDEPOOL, "agent", "--dir", WORK / name, "--slots", 1, "--invitation", invitation], f"{name}.log")
    setup(until(40, lambda: call("agent", "status", "--dir", WORK / name).get("state") == "waiting"), f"{name} did not join")
    return child


def leave(name: str) -> None:
    end(agents[name])
    left = call("leave", "--dir", WORK / name)
    setup("error" not in left and "untold" not in left, f"leave: {left}")


up()
agents = {name: machine(name, owner) for name, owner in {"ann": "ann", "lab1": "lab", "lab2": "lab", "cy": "cy"}.items()}
for seed in range(10, 20):
    setup(reaches(submit(job_file("warm", 300, seed=seed)), ["sealed"], 60), "a first job did not seal")
    if trusted := all(w["standing"] == "trusted" for w in workers().values()):
        break
setup(trusted, "the machines are not trusted")
leave("cy")
setup(reaches(submit(job_file("two", 100, seed=3)), ["sealed"], 40), "two owners did not seal a job")

path = job_file("job", 200, seed=2)
if "--newcomer" in sys.argv:
    machine("lab3", "lab")
    job = submit(path)
else:
    agents["ann"].send_signal(signal.SIGSTOP)  # for a moment, so that some of lab's votes are still to be confirmed
    job = submit(path)
    setup(until(20, lambda: call("status", job).get("runs", 0) >= 8), "the job did not begin")
    time.sleep(1)
    end(agents["lab2"]) if CONTROL else leave("lab2")
    agents["ann"].send_signal(signal.SIGCONT)
now = reaches(job, ["sealed"], 60) or call("status", job)
print("machines:", [(w["owner"], w["standing"], w.get("why")) for w in workers().values()])
verdict(now.get("result_hash") == call("run", path)["result_hash"],
        f"the job is {now.get('state')}, with {now.get('accepted')} of 200 shards accepted. {now.get('waiting', '')}")
