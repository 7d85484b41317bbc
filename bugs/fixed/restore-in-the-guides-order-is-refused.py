#!/usr/bin/env python3
"""A working pool is restored onto three new hosts, in the order of docs/operating.md: the new list goes into the gateway's file,
the gateway is restarted, the old coordinators are stopped, and the backup is restored. The restored pool should serve.
With --control the gateway is restarted only after the old coordinators were stopped.
Usage: restore-in-the-guides-order-is-refused.py BINARIES [--control]"""
import atexit, base64, http.client, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]
TIDEPOOL = str(Path(sys.argv[1]).resolve() / "tidepool")
CONTROL = "--control" in sys.argv
WORK = Path(tempfile.mkdtemp(prefix="case-"))
POOL = WORK / "pool"
os.environ["XDG_CACHE_HOME"] = str(WORK / "cache")
RUNNING: dict[str, subprocess.Popen[bytes]] = {}
PORTS: dict[str, int] = {}
# Its arguments: values in /out/v, how many of them are random, rows in /out/c, turns of a busy loop, 0, and 1 to read /in/data.
KERNEL = base64.b64decode("AGFzbQEAAAABPwlgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gBX9/f35/AX9gBH9+f38Bf2ABfwF+YAABfmADf39/AGAAAALPAQYWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQpyYW5kb21fZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQlwYXRoX29wZW4AARZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGZkX3dyaXRlAAIWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQhhcmdzX2dldAAAFndhc2lfc25hcHNob3RfcHJldmlldzEIZmRfcHJlYWQAAxZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxB2ZkX3NlZWsABAMFBAUGBwgFAwEAAQYGAX4BQgALBxMCBm1lbW9yeQIABl9zdGFydAAJCpYEBDoCAX8BfiAAQQJ0KAKAASEBAkADQCABLQAARQ0BIAJCCn4gATEAAEIwfXwhAiABQQFqIQEMAAsLIAILSgEBfiMAQpX4qfqXt96bnn98IgAkACAAIABCHoiFQrnLk+fR7ZGsv39+IQAgACAAQhuIhULro8SZsbeS6JR/fiEAIAAgAEIfiIULgAEBAX8gAUENdkEBakAAGgJAA0AgAyACTw0BIANBA3QQB0L//////////4B/g0KAgICAgICAgMAAhDcDgIAEIANBAWohAwwACwtBBEEAIABBAUEJQsAAQgBBAEEgEAEaQRBBgIAENgIAQRQgAUEDdDYCAEEgKAIAQRBBAUEkEAIaC4sCAgJ+AX9BgAFBgAIQAxpBKEEIEAAaQSgpAwAkAEEFEAZCAFIEQBAHQQUQBoJQBEAACwtBBBAGIQACQANAIABQDQEgAUKt/tXk1IX9qNgAfiAAfCEBIABCAX0hAAwACwtBMCABNwMAQQYQBkIBg0IAUgRAQQNBAEECQQRBAEIGQgBBAEEgEAEEQAALQSAoAgBCAEECQTgQBRpBEEHAADYCAEEUQQg2AgBBICgCAEEQQQEQB0E4KQMAQgh9gkEkEAQEQAALIwBBwAApAwCFJAALQQBBARAGp0ECEAanEAhBAxAGpyECQQYQBkICg1AEQBAHQQMQBkIBfIKnIQILQQEgAkEBdCACQQF0EAgLCwwBAEEACwZ2Y2RhdGE=")


@atexit.register
def clean_up() -> None:
    for name in list(RUNNING):
        stop(name, signal.SIGKILL)
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(ok: object, text: str) -> None:
    print(("PASS: " if ok else "FAIL: ") + text, flush=True)
    sys.exit(0 if ok else 1)


def need(ok: object, what: str) -> None:
    if not ok:
        print("SETUP: " + what, flush=True)
        sys.exit(2)


def until(seconds: float, probe: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found


def address(name: str) -> str:
    """A loopback address whose port is free, and whose monitor's port is too."""
    while name not in PORTS:
        port = random.randrange(18000, 19000)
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


def spawn(name: str, *argv: object) -> None:
    with open(WORK / f"{name}.log", "a") as log:
        RUNNING[name] = subprocess.Popen([str(a) for a in argv], stdout=log, stderr=log, start_new_session=True)


def etc(name: str) -> Path:
    """A host's settings, which start as a copy of its folder in the operator's `pool`."""
    folder = WORK / f"{name}.etc"
    if not folder.exists():
        shutil.copytree(POOL / name.partition("-")[0], folder)
    return folder


def data(name: str) -> Path:
    return WORK / f"{name}.data"


def start(*names: str) -> None:
    for name in names:
        spawn(name, TIDEPOOL, {"c": "coordinator", "g": "gateway", "k": "keeper"}[name[0]], "--config", etc(name), "--data", data(name))


def stop(name: str, how: int = signal.SIGTERM) -> None:
    child = RUNNING.pop(name)
    if child.poll() is None:
        os.killpg(child.pid, how)
    child.wait()


def call(*args: object, who: str = "operator", timeout: float = 100) -> Json:
    """Runs a command, and returns its JSON, with its exit code as "exit"."""
    env = os.environ | {"TIDEPOOL_CONFIG": str(POOL / f"{who}.toml")}
    try:
        done = subprocess.run([TIDEPOOL, *map(str, args), "--json"], env=env, cwd=WORK, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return {"error": f"no answer in {timeout} s", "exit": -1}
    return dict(json.loads(done.stdout or "{}"), exit=done.returncode)


def must(*args: object, who: str = "operator") -> Json:
    answer = call(*args, who=who)
    need(answer["exit"] == 0, f"{args}: {answer}")
    return answer


def doctor() -> Json:
    return {f["subject"]: f for f in call("doctor").get("findings", [])}


def members() -> list[Json]:
    return list(call("pool", "status").get("coordinators", []))


def all_up(count: int, seconds: float = 60) -> bool:
    def probe() -> bool:
        found = members()
        return len(found) == count and all(m["reachable"] and m["role"] != "learner" and not m.get("behind") for m in found)
    return bool(until(seconds, probe))


def leader() -> str:
    return str(until(30, lambda: next((m["name"] for m in members() if m["role"] == "leader"), "")))


def readyz(name: str) -> tuple[int, str]:
    try:
        link = http.client.HTTPConnection("127.0.0.1", PORTS[name] + 10000, timeout=5)
        link.request("GET", "/readyz")
        answer = link.getresponse()
        return answer.status, answer.read().decode().strip()
    except OSError as error:
        return 0, str(error)


def volunteers(count: int) -> None:
    for i in range(count):
        word = must("invite", "create", f"owner{i}")["invitation"]
        spawn(f"a{i}", TIDEPOOL, "agent", "--dir", WORK / f"a{i}", "--invitation", word, "--slots", 1)


def job_file(name: str, shards: int = 4, values: int = 4, input_bytes: int = 0, seed: int = 1) -> Path:
    (WORK / "k.wasm").write_bytes(KERNEL)
    text = f'kernel = "k.wasm"\nseed = {seed}\nshards = {shards}\nargs = ["{values}", "{values}", "0", "0", "0", "{int(input_bytes > 0)}"]\n'
    if input_bytes:
        (WORK / f"{name}.bin").write_bytes(os.urandom(input_bytes))
        text += f'[inputs]\ndata = "{name}.bin"\n'
    (WORK / f"{name}.toml").write_text(text + f'[outputs.v]\ntype = "i64"\nlength = {values}\nreduce = "sum"\n')
    return WORK / f"{name}.toml"


def list_coordinators(host: str, addresses: dict[str, str]) -> None:
    """Replaces [coordinators] in a host's node.toml."""
    path, rows = etc(host) / "node.toml", "".join(f"{name} = '{at}'\n" for name, at in addresses.items())
    path.write_text(re.sub(r"\[coordinators\]\n.*?\n\n", f"[coordinators]\n{rows}\n", path.read_text(), flags=re.S))


OLD, NEW = ["c1", "c2", "c3"], ["c4", "c5", "c6"]
must("init", POOL, "--coordinator", hosts(*OLD), "--gateway", hosts("g1"))
start(*OLD, "g1")
need(all_up(3), "the pool did not start")
must("backup", "pool.backup")
for host in NEW:
    must("add-host", POOL, "--coordinator", hosts(host))
for host in [*NEW, "g1"]:
    list_coordinators(host, {name: address(name) for name in NEW})
for host in OLD if CONTROL else []:
    stop(host)
stop("g1")
start("g1")
time.sleep(3)
for host in [] if CONTROL else OLD:
    stop(host)
must("restore", "pool.backup", "--replace-pool", "--config", etc("c4"), "--data", data("c4"))
start(*NEW)
must("recover", "--config", etc("c4"))
need(until(40, lambda: all(readyz(host)[0] == 200 for host in NEW)), f"the restored pool did not start: {[readyz(host) for host in NEW]}")
if not all_up(3, 20):
    stop("g1")
    start("g1")
    verdict(all_up(3, 10), f"after one more restart of the gateway: {call('pool', 'status').get('error')}")
verdict(True, "the restored pool serves")
