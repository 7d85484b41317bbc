#!/usr/bin/env python3
"""All coordinators run on earlier copies until a receipt halts the pool. Two of the three newer folders are put back, and all are restarted together.
The pool should resume with its sealed job. With --control, all three are put back.
Usage: most-newer-disks-do-not-resume.py BINARIES_FOLDER [--control]"""
import atexit, base64, hashlib, http.client, http.server, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, urllib.parse
from pathlib import Path
from typing import Any, Callable, NoReturn

TIDEPOOL: str = str(Path(sys.argv[1]).resolve() / "tidepool")
CONTROL: bool = "--control" in sys.argv
WORK: Path = Path(tempfile.mkdtemp(prefix="case-"))
POOL: Path = WORK / "pool"
os.environ["XDG_CACHE_HOME"] = str(WORK / "cache")
RUNNING: dict[str, subprocess.Popen[bytes]] = {}
PORTS: dict[str, int] = {}
PROGRAM: dict[str, str] = {}
# Its arguments: values in /out/v, how many of them are random, rows in /out/c, turns of a busy loop, 0, and 1 to read /in/data.
KERNEL: bytes = base64.b64decode("AGFzbQEAAAABPwlgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gBX9/f35/AX9gBH9+f38Bf2ABfwF+YAABfmADf39/AGAAAALPAQYWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQpyYW5kb21fZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQlwYXRoX29wZW4AARZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGZkX3dyaXRlAAIWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQhhcmdzX2dldAAAFndhc2lfc25hcHNob3RfcHJldmlldzEIZmRfcHJlYWQAAxZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxB2ZkX3NlZWsABAMFBAUGBwgFAwEAAQYGAX4BQgALBxMCBm1lbW9yeQIABl9zdGFydAAJCpYEBDoCAX8BfiAAQQJ0KAKAASEBAkADQCABLQAARQ0BIAJCCn4gATEAAEIwfXwhAiABQQFqIQEMAAsLIAILSgEBfiMAQpX4qfqXt96bnn98IgAkACAAIABCHoiFQrnLk+fR7ZGsv39+IQAgACAAQhuIhULro8SZsbeS6JR/fiEAIAAgAEIfiIULgAEBAX8gAUENdkEBakAAGgJAA0AgAyACTw0BIANBA3QQB0L//////////4B/g0KAgICAgICAgMAAhDcDgIAEIANBAWohAwwACwtBBEEAIABBAUEJQsAAQgBBAEEgEAEaQRBBgIAENgIAQRQgAUEDdDYCAEEgKAIAQRBBAUEkEAIaC4sCAgJ+AX9BgAFBgAIQAxpBKEEIEAAaQSgpAwAkAEEFEAZCAFIEQBAHQQUQBoJQBEAACwtBBBAGIQACQANAIABQDQEgAUKt/tXk1IX9qNgAfiAAfCEBIABCAX0hAAwACwtBMCABNwMAQQYQBkIBg0IAUgRAQQNBAEECQQRBAEIGQgBBAEEgEAEEQAALQSAoAgBCAEECQTgQBRpBEEHAADYCAEEUQQg2AgBBICgCAEEQQQEQB0E4KQMAQgh9gkEkEAQEQAALIwBBwAApAwCFJAALQQBBARAGp0ECEAanEAhBAxAGpyECQQYQBkICg1AEQBAHQQMQBkIBfIKnIQILQQEgAkEBdCACQQF0EAgLCwwBAEEACwZ2Y2RhdGE=")


@atexit.register
def clean_up() -> None:
    for name in list(RUNNING):
        stop(name, how=signal.SIGKILL)
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(ok: bool, text: str) -> NoReturn:
    print(("PASS: " if ok else "FAIL: ") + text, flush=True)
    sys.exit(0 if ok else 1)


def need(ok: Any, what: str) -> Any:
    if not ok:
        print("SETUP: " + what, flush=True)
        sys.exit(2)
    return ok


def until(seconds: float, probe: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return found


def address(name: str) -> str:
    """A loopback address whose port is free, and whose monitor's port is too."""
    while name not in PORTS:
        port = random.SystemRandom().randrange(22000, 22760)
        try:
            with socket.socket() as a, socket.socket() as b:
                a.bind(("127.0.0.1", port))
                b.bind(("127.0.0.1", port + 10000))
            if port not in PORTS.values():
                PORTS[name] = port
        except OSError:
            pass
    return f"127.0.0.1:{PORTS[name]}"


def hosts(*names: str) -> str:
    return ",".join(f"{name}={address(name)}" for name in names)


def spawn(name: str, *argv: Any) -> None:
    with open(WORK / f"{name}.log", "a") as log:
        RUNNING[name] = subprocess.Popen([str(a) for a in argv], stdout=log, stderr=log, start_new_session=True)


def data(name: str) -> Path:
    return WORK / f"{name}.data"


def etc(name: str) -> Path:
    """The host's own copy of its folder, as /etc/tidepool is."""
    if not (path := WORK / f"{name}.etc").exists():
        shutil.copytree(POOL / name, path)
    return path


def start(*names: str) -> None:
    for name in names:
        role = {"c": "coordinator", "g": "gateway", "k": "keeper"}[name[0]]
        spawn(name, PROGRAM.get(name, TIDEPOOL), role, "--config", etc(name), "--data", data(name))


def stop(*names: str, how: int = signal.SIGTERM) -> None:
    for name in names:
        child = RUNNING.pop(name)
        if child.poll() is None:
            os.killpg(child.pid, how)
        child.wait()


def call(*args: Any, who: str = "operator", program: str = "", timeout: float = 60) -> dict[str, Any]:
    """Runs a command, and returns its JSON, with its exit code as "exit"."""
    env = os.environ | {"TIDEPOOL_CONFIG": str(POOL / f"{who}.toml")}
    try:
        done = subprocess.run([program or PROGRAM.get("client", TIDEPOOL), *map(str, args), "--json"], env=env, cwd=WORK, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return {"error": f"no answer in {timeout} s", "exit": -1}
    try:
        return dict(json.loads(done.stdout), exit=done.returncode)
    except ValueError:
        return {"error": done.stdout + done.stderr, "exit": done.returncode}


def must(*args: Any, **options: Any) -> dict[str, Any]:
    answer = call(*args, **options)
    need(answer["exit"] == 0, f"{args}: {answer}")
    return answer


def doctor() -> dict[str, str]:
    answer = call("doctor")
    return {f["subject"]: f"{f['severity']}: {f['message']}" for f in answer.get("findings", [])} or {"error": str(answer.get("error"))}


def all_up(count: int, seconds: float = 60) -> bool:
    def probe() -> bool:
        members = call("pool", "status").get("coordinators", [])
        return len(members) == count and all(m["reachable"] and m["role"] != "learner" and not m.get("behind") for m in members)
    return bool(until(seconds, probe))


def leader() -> str:
    return str(until(30, lambda: next((c["name"] for c in call("pool", "status").get("coordinators", []) if c["role"] == "leader"), "")))


def volunteers(count: int, first: int = 0) -> None:
    for i in range(first, first + count):
        word = must("invite", "create", f"owner{i}")["invitation"]
        spawn(f"a{i}", PROGRAM.get(f"a{i}", TIDEPOOL), "agent", "--dir", WORK / f"a{i}", "--invitation", word, "--slots", 1)


def job_file(name: str, shards: int = 4, values: int = 4, turns: int = 0, input_bytes: int = 0, seed: int = 1, rows: int = 0) -> Path:
    if not (WORK / "k.wasm").exists():
        (WORK / "k.wasm").write_bytes(KERNEL)
    text = f'kernel = "k.wasm"\nseed = {seed}\nshards = {shards}\nargs = ["{values}", "{values}", "{rows}", "{turns}", "0", "{int(input_bytes > 0)}"]\n'
    if input_bytes:
        (WORK / f"{name}.bin").write_bytes(os.urandom(input_bytes))
        text += f'[inputs]\ndata = "{name}.bin"\n'
    (WORK / f"{name}.toml").write_text(text + f'[outputs.v]\ntype = "i64"\nlength = {values}\nreduce = "sum"\n')
    return WORK / f"{name}.toml"


ALL: list[str] = ["c1", "c2", "c3"]
must("init", POOL, "--coordinator", hosts(*ALL), "--gateway", hosts("g1"))
start(*ALL, "g1")
need(all_up(3), "the pool did not start")
must("account", "add", "ann", "-o", POOL / "ann.toml")
volunteers(3)
must("submit", job_file("first"), "--wait", who="ann")
stop(*ALL)
for name in ALL:
    shutil.copytree(data(name), WORK / f"{name}.copy")
start(*ALL)
need(all_up(3), "the pool did not start again")
sealed = must("submit", job_file("second", seed=2), "--wait", who="ann")["job"]
time.sleep(1)
stop(*ALL)
for name in ALL:
    data(name).rename(WORK / f"{name}.newer")
    (WORK / f"{name}.copy").rename(data(name))
start(*ALL)
need(all_up(3), "the copies did not resume")
need("halted" in str(call("status", sealed, who="ann").get("error")), "the receipt did not halt the pool")
for name in ALL:
    stop(name)
    start(name)
    need(all_up(3), f"{name} did not come back")

stop(*ALL)
for name in ALL if CONTROL else ALL[:2]:
    data(name).rename(WORK / f"{name}.rolled-back")
    (WORK / f"{name}.newer").rename(data(name))
start(*ALL)
if not CONTROL and not until(20, lambda: call("status", sealed, who="ann").get("state") == "sealed"):
    print("with c3 on its earlier copy:", call("status", sealed, who="ann").get("error"), flush=True)
    stop(*ALL)
    shutil.rmtree(data("c3"))
    start(*ALL)
resumed = until(30, lambda: call("status", sealed, who="ann").get("state") == "sealed")
verdict(bool(resumed), "the pool resumed with the job" if resumed else f"two of the three newer disks are back, and the pool does not resume, even with c3 emptied: {call('status', sealed, who='ann').get('error')!r}")
