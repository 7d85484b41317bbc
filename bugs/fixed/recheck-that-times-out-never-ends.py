#!/usr/bin/env python3
"""A job is sealed with a timeout that its longest shard no longer fits, and one of its voters is banned. The recheck then times out everywhere.
A job that reads the result, and has a long timeout, must end, or the analyst must be able to give the recheck more time.
In the field the fast machines that ran the shard have gone. This host has one speed, so the timeout is lowered once that shard is done.
--control keeps a long timeout.
Usage: recheck-that-times-out-never-ends.py BINARIES [--control]"""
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
_, ids = fleet("first", 'agents = 3\nseed = 1\nshard_time = "2s"\n')
source = submit(job_file("job", 5, slow=(0, 500_000_000)))
setup(until(60, lambda: call("outputs", source).get("provisional_shards")), "the long shard was not done")
setup("error" not in call("job", "pause", source), "could not pause")
setup("error" not in call("job", "resume", source, "--timeout", "2h" if CONTROL else "100ms"), "could not resume")
job = setup(reaches(source, ["sealed"], 60), "the job did not seal")
setup("error" not in call("export", source, "-o", "job.zip"), "no export")
fleet("more", "agents = 8\nseed = 2\n")
setup("error" not in call("worker", "ban", ids[0], who="operator"), "could not ban")
reader = submit(job_file("reader", 2, seed=2, more=f'timeout = "1h"\n[inputs]\nsource = {{ result = "{job["result_hash"]}", export = "job.zip" }}'))
ended = reaches(reader, ["sealed", "failed"], 30)
if not ended:
    print("resume --timeout on the source:", call("job", "resume", source, "--timeout", "1h").get("error", "ok"))
    ended = reaches(reader, ["sealed", "failed"], 45)
now, machines = call("status", reader), workers().values()
setup(sum(bool(w.get("connected")) for w in machines) >= 10, "the machines have gone")
print("tries in vain:", sum(w.get("dropped_leases", 0) for w in machines))
print("reader:", now["state"], now["accepted"], "of", now["shards"], "waiting:", now.get("waiting"))
print("check-seal:", seal())
print("doctor:", [f["message"] for f in call("doctor", who="operator").get("findings", []) if f["severity"] not in ("fine", "ok")])
verdict(bool(ended), "the reader " + ("ended" if ended else "still waits after 75 s, for a recheck that cannot be given more time"))
