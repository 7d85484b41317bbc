#!/usr/bin/env python3
"""A vouched machine gives the right answer first, and stays connected. Three faster volunteers give the same wrong answer.
The job should wait, as only other vouched machines or 32 owners may outvote it. --control has four such volunteers, so the pool is too large for a rerun.
Usage: rerun-erases-vouched-dissent.py BINARIES_FOLDER [--control]"""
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
fleet("vouched", 'agents = 1\nseed = 1\nshard_time = "1s"\nslots = [8]\n', "--invitation", invite("consortium", "--vouched"))
paths = [job_file(f"job{seed}", 1, seed=seed) for seed in range(1, 9)]
jobs = [submit(path) for path in paths]
need(until(40, lambda: all(call("status", job).get("runs") for job in jobs)), "the vouched machine did not vote on every job")
liars = 4 if CONTROL else 3
fleet("liars", f'agents = {liars}\nseed = 2\nshard_time = "100ms"\nslots = [8]\n[[liars]]\nkind = "always"\nshare = 1.0\n')
until(40, lambda: all(call("status", job).get("state") != "running" for job in jobs))
seen = [call("status", job) for job in jobs]
wrong = [now for now, path in zip(seen, paths) if now.get("state") == "sealed" and now["result_hash"] != call("run", path)["result_hash"]]
verdict(not wrong, f"a connected vouched machine gave the right answer first on {len(jobs)} jobs, and {liars} volunteers dissented: {len(wrong)} jobs are sealed with a wrong hash")
