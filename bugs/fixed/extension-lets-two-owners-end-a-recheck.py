#!/usr/bin/env python3
"""Three machines with the same fault seal a job wrong, and the operator bans one. Only two owners are left, so the recheck must wait
for a third. Meanwhile the analyst extends the job (--reader: submits a job that reads its result). Then ten sound owners join.
The wrong job must be disputed.
--control submits an unrelated job in place of the extension.
Usage: extension-lets-two-owners-end-a-recheck.py BINARIES [--reader] [--control]"""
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


def seal() -> str:
    answer = call("check-seal", "job.zip")
    return f"{answer.get('state')}, rechecking {answer.get('rechecking', 0)} shards"


up()
faulty, ids = fleet("faulty", 'agents = 3\nseed = 1\n[[liars]]\nkind = "always"\nshare = 1.0\n')
path = job_file("job", 128)
job = setup(reaches(submit(path), ["sealed"], 30), "the job did not seal")
setup(job["result_hash"] != call("run", path)["result_hash"], "the faulty machines gave the right result")
setup(all(w["standing"] == "trusted" for w in workers().values()), "the machines are not trusted")
setup("error" not in call("export", job["job"], "-o", "job.zip"), "no export")
setup("error" not in call("worker", "ban", ids[0], who="operator"), "could not ban")
time.sleep(12)
print("check-seal after the ban:", seal())
if CONTROL:
    later = submit(job_file("other", 32, seed=2))
elif "--reader" in sys.argv:
    later = submit(job_file("reader", 32, seed=2, more=f'[inputs]\nsource = {{ result = "{job["result_hash"]}", export = "job.zip" }}'))
else:
    later = setup((made := call("job", "extend", job["job"], "--shards", 160)).get("job"), f"extend: {made}")
print("the later job is", (reaches(later, ["sealed"], 30) or call("status", later)).get("state"))
print("check-seal after it:", seal())
before = call("status", job["job"])["runs"]
fleet("sound", "agents = 10\nseed = 2\n")
disputed = until(45, lambda: call("status", job["job"]).get("dispute"))
print("check-seal at the end:", seal())
print("replay:", call("replay", "job.zip").get("error", "agrees"))
print("standings:", [w["standing"] for w in workers().values()])
runs = call("status", job["job"])["runs"] - before
verdict(bool(disputed), f"with ten sound owners the wrong job is {'disputed' if disputed else 'NOT disputed after 45 s'}, and has had {runs} more runs")
