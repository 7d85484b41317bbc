#!/usr/bin/env python3
"""Five owners earn trust, and three of them run 'tidepool leave'. The two that remain should seal a job of 600 shards, as in 0.4.0.
With --control there are four owners, of whom two leave.
Usage: owners-who-left-count-for-ever.py BINARIES_FOLDER [--control]"""
import atexit, base64, json, os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path
from typing import Any, Callable, NoReturn

BIN = Path(sys.argv[1]).resolve()
CONTROL = "--control" in sys.argv
TIDEPOOL = str(BIN / "tidepool")
WORK = Path(tempfile.mkdtemp(prefix="case-"))
POOL = WORK / "pool"
os.environ["XDG_CACHE_HOME"] = str(WORK / "cache")
CHILDREN: list[subprocess.Popen[bytes]] = []
# Its arguments: how many f64 outputs (a, b, c, ...), the values in each, how many of those are
# random (the rest are 0), a slow shard, and the turns of that shard's busy loop.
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
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(ok: bool, text: str) -> NoReturn:
    print(("PASS: " if ok else "FAIL: ") + text, flush=True)
    sys.exit(0 if ok else 1)


def need(ok: Any, text: str) -> Any:
    if not ok:
        print("SETUP: " + text, flush=True)
        sys.exit(2)
    return ok


def spawn(log: str, *argv: object) -> subprocess.Popen[bytes]:
    with open(WORK / f"{log}.log", "a") as out:
        CHILDREN.append(subprocess.Popen([str(a) for a in argv], stdout=out, stderr=out, start_new_session=True))
    return CHILDREN[-1]


def until(seconds: float, probe: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return found


def call(*args: object, who: str = "analyst", program: str = "") -> dict[str, Any]:
    env = os.environ | {"TIDEPOOL_CONFIG": str(POOL / f"{who}.toml")}
    try:
        done = subprocess.run([program or TIDEPOOL, *map(str, args), "--json"], env=env, cwd=WORK, capture_output=True, text=True, timeout=60)
        return dict(json.loads(done.stdout))
    except (subprocess.TimeoutExpired, ValueError) as error:
        return {"error": type(error).__name__}


def up(*flags: object, program: str = "") -> subprocess.Popen[bytes]:
    child = spawn("up", program or TIDEPOOL, "up", "--dir", POOL, *flags)
    need(until(60, lambda: (POOL / "pool.json").exists() and "error" not in call("job", "list", program=program)), "the pool did not start")
    return child


def invite(owner: str, *flags: object) -> str:
    made = call("invite", "create", owner, *flags, who="operator")
    return str(need(made.get("invitation"), f"invite: {made}"))


def fleet(name: str, text: str, *how: object) -> subprocess.Popen[bytes]:
    """Joins stand-ins, which are the real agent with a set time for each shard."""
    (WORK / f"{name}.toml").write_text(text)
    (WORK / f"{name}.log").write_text("")
    child = spawn(name, BIN / "tidelab", "fleet", "--profile", WORK / f"{name}.toml", *(how or ("--dir", POOL)))
    need(until(60, lambda: "ready" in (WORK / f"{name}.log").read_text()), f"{name} did not join: " + (WORK / f"{name}.log").read_text())
    return child


def job_file(name: str, shards: int, values: int = 4, random: int = 4, slow: tuple[int, int] = (0, 0), seed: int = 1, more: str = "") -> Path:
    args = json.dumps([str(a) for a in (1, values, random, *slow)])
    (WORK / f"{name}.toml").write_text(f'kernel = "k.wasm"\nseed = {seed}\nshards = {shards}\nargs = {args}\n{more}\n[outputs.a]\ntype = "f64"\nlength = {values}\nreduce = "sum"\n')
    return WORK / f"{name}.toml"


def submit(path: Path) -> str:
    job = call("submit", path)
    return str(need(job.get("job"), f"submit: {job.get('error')}"))


def reaches(job: str, state: str, seconds: float) -> Any:
    return until(seconds, lambda: (now := call("status", job)).get("state") == state and now)


def brief(job: str) -> str:
    now = call("status", job)
    return str({key: now[key] for key in ("state", "shards", "accepted", "screened", "runs", "waiting", "failure", "error") if now.get(key) is not None})


up("--coordinators", 1)
names = ["ann", "bob", "cy", "dee", "eve"][:4 if CONTROL else 5]
for name in names:
    spawn(name, TIDEPOOL, "agent", "--dir", WORK / name, "--slots", 1, "--invitation", invite(name))
    need(until(30, lambda: call("agent", "status", "--dir", WORK / name).get("state") == "waiting"), f"{name} did not join")
need(reaches(submit(job_file("warm", 400)), "sealed", 60), "the first job did not seal")
need(until(10, lambda: len(call("worker", "list", "--standing", "trusted", who="operator").get("workers") or []) == len(names)), "the machines are not trusted")
for name, child in zip(names[2:], CHILDREN[3:]):
    end(child)
    need("error" not in (left := call("leave", "--dir", WORK / name)), f"leave: {left}")
job = submit(job_file("job", 600, seed=2))
verdict(bool(reaches(job, "sealed", 60)), f"{len(names) - 2} of {len(names)} owners have left for good; the job: {brief(job)}")
