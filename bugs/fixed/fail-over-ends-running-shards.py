#!/usr/bin/env python3
"""Three volunteers each run a shard of 75 s. The analyst submits a smaller job as well, and the leader is then killed. The first job must go on.
Usage: fail-over-ends-running-shards.py BINARIES [--control] [--drain] [--recheck]. It takes four minutes, or seven with --recheck, and next to no CPU.
In the control the leader stays. With --drain it hands over, as in an upgrade. With --recheck there is one sealed job, whose voter has been banned."""
import atexit, json, os, re, shutil, signal, socket, struct, subprocess, sys, tempfile, time
from pathlib import Path
from typing import Any, Callable, NoReturn

CONTROL = "--control" in sys.argv
TIDEPOOL = str(Path([a for a in sys.argv[1:] if not a.startswith("--")][0]).resolve() / "tidepool")
WORK = Path(tempfile.mkdtemp(prefix="case-"))
KEYS = WORK / "keys"
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy") and not k.startswith("XDG_")} | {"HOME": str(WORK)}
CHILDREN: list[subprocess.Popen[bytes]] = []
NODES: dict[str, subprocess.Popen[bytes]] = {}
ADDRESS: dict[str, str] = {}
TAKEN: set[int] = set()

@atexit.register
def clean_up() -> None:
    for child in reversed(CHILDREN):
        if child.poll() is None:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
    if "--keep" not in sys.argv:
        shutil.rmtree(WORK, ignore_errors=True)

def setup(why: str) -> NoReturn:
    print(f"SETUP: {why}", flush=True)
    sys.exit(2)

def verdict(ok: bool, text: str) -> NoReturn:
    print(("PASS: " if ok else "FAIL: ") + text, flush=True)
    sys.exit(0 if ok else 1)

def crashed(kind: Any, value: Any, trace: Any) -> None:
    sys.__excepthook__(kind, value, trace)
    clean_up()
    os._exit(2)

sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
signal.signal(signal.SIGALRM, lambda *_: setup("out of time"))
signal.alarm(700)

def free_port() -> int:
    while True:
        with socket.socket() as s:
            s.bind(("127.0.0.1", int(os.environ["FIRST_PORT"]) + len(TAKEN) if "FIRST_PORT" in os.environ else 0))
            if (port := int(s.getsockname()[1])) not in TAKEN:
                TAKEN.add(port)
                return port

def spawn(log: str, *argv: object) -> subprocess.Popen[bytes]:
    with open(WORK / f"{log}.log", "a") as out:
        CHILDREN.append(subprocess.Popen([str(a) for a in argv], stdout=out, stderr=out, env=ENV, cwd=WORK, start_new_session=True))
    return CHILDREN[-1]

def until(seconds: float, probe: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found

def call(*args: object, who: str = "analyst", seconds: float = 200) -> dict[str, Any]:
    """Runs a command with --json, and adds _code, _stderr and _took."""
    config, began = KEYS / "operator.toml" if who == "operator" else WORK / f"{who}.toml", time.monotonic()
    try:
        done = subprocess.run([TIDEPOOL, *map(str, args), "--json"], env=ENV | {"TIDEPOOL_CONFIG": str(config)}, cwd=WORK, capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return {"error": "still running", "_code": -1, "_stderr": "", "_took": seconds}
    return dict(json.loads(done.stdout or "{}")) | {"_code": done.returncode, "_stderr": done.stderr, "_took": round(time.monotonic() - began, 1)}

def must(*args: object, who: str = "analyst") -> dict[str, Any]:
    for _ in range(8):
        answer = call(*args, who=who)
        if "unavailable" not in answer.get("error", ""):
            break
    return answer if answer["_code"] == 0 else setup(f"{args[:2]}: {answer.get('error')} {answer['_stderr'][-200:]}")

def start(name: str) -> None:
    NODES[name] = spawn(name, TIDEPOOL, "coordinator" if name[0] == "c" else "gateway", "--config", KEYS / name, "--data", WORK / name)

def pool(coordinators: int, gateways: int) -> None:
    """Starts a pool as the guide does, and writes analyst.toml."""
    for name in [f"c{i + 1}" for i in range(coordinators)] + [f"g{i + 1}" for i in range(gateways)]:
        ADDRESS[name] = f"127.0.0.1:{free_port()}"
    must("init", KEYS, *(f"--coordinator={n}={at}" if n[0] == "c" else f"--gateway={n}={at.replace('127.0.0.1', 'localhost')}" for n, at in ADDRESS.items()))
    for name in ADDRESS:
        file = KEYS / name / "node.toml"
        file.write_text(re.sub(r"(?m)^monitor = .*", "monitor = ''", file.read_text()))
        start(name)
    must("account", "add", "analyst", "-o", WORK / "analyst.toml", who="operator")

def job(name: str, shards: int, spins: int = 0, values: int = 2, top: str = "", more: str = "", reduce: str = "sum", ballast: int = 0) -> Path:
    """Writes a job whose kernel counts down from spins, and then writes random integers. ballast adds functions of 16 KB that nothing calls."""
    def leb(n: int) -> bytes:
        return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + leb(n >> 7)
    def vector(*items: bytes) -> bytes:
        return leb(len(items)) + b"".join(items)
    def sized(data: bytes) -> bytes:
        return leb(len(data)) + data
    def i32(n: int) -> bytes:  # below 2**27
        return b"\x41" + bytes([n & 127 | 128, n >> 7 & 127 | 128, n >> 14 & 127 | 128, n >> 21])
    def filler(n: int) -> bytes:
        return sized(b"\0" + b"".join(i32(8 * i) + i32(n + i) + b"\x28\x02\0\x41\x07\x6c\x36\x02\0" for i in range(850)) + b"\x0b")
    size = 8 * values
    types = vector(b"\x60\x02\x7f\x7f\x01\x7f", b"\x60\x09\x7f\x7f\x7f\x7f\x7f\x7e\x7e\x7f\x7f\x01\x7f", b"\x60\x04\x7f\x7f\x7f\x7f\x01\x7f", b"\x60\0\0")
    imports = vector(*(sized(b"wasi_snapshot_preview1") + sized(n) + bytes([0, i]) for i, n in enumerate((b"random_get", b"path_open", b"fd_write"))))
    code = bytes.fromhex("01027e 4100290300 2100 0340 2001 42adfed5e4d485fda8d800 7e 2000 7c 2101 2000 4201 7d 2200 4200 55 0d00 0b 4128 2001 370300")
    code += i32(512) + i32(size) + b"\x10\0\x1a"
    code += b"\x41\x04\x41\0" + i32(64) + i32(1) + bytes.fromhex("4109 42c000 4200 4100 4120 1001 1a 4120280200 4108 4101 4124 1002 1a 0b")
    data = struct.pack("<qii", spins, 512, size).ljust(64, b"\0") + b"v".ljust(64, b"\0") + name.encode()
    sections = {1: types, 2: imports, 3: vector(*[b"\x03"] * (1 + ballast)), 5: b"\x01\0" + leb(2 + size // 65536), 7: vector(sized(b"memory") + b"\x02\0", sized(b"_start") + b"\0\x03"),
                10: vector(sized(code), *map(filler, range(ballast))), 11: vector(b"\0\x41\0\x0b" + sized(data))}
    (WORK / f"{name}.wasm").write_bytes(b"\0asm\x01\0\0\0" + b"".join(bytes([n]) + sized(body) for n, body in sections.items()))
    (WORK / f"{name}.toml").write_text(f'kernel = "{name}.wasm"\nseed = "{name}"\nshards = {shards}\n{top}\n[limits]\nmemory = "{16 + (size >> 20)}MiB"\n'
                                       f'[outputs.v]\ntype = "i64"\nlength = {values}\nreduce = "{reduce}"\n{more}')
    return WORK / f"{name}.toml"

RECHECK = "--recheck" in sys.argv
pool(3, 1)
(WORK / "fleet.toml").write_text(f'agents = {4 if RECHECK else 3}\nseed = 1\nshard_time = "75s"\n')
spawn("fleet", Path(TIDEPOOL).with_name("tidelab"), "fleet", "--operator", KEYS / "operator.toml", "--profile", WORK / "fleet.toml", "--report-every", "1s")
if not until(60, lambda: "ready" in (WORK / "fleet.log").read_text()):
    setup("the fleet did not join")

def really_busy() -> int:
    """How many slots run a shard, by the volunteers' own word."""
    return int((re.findall(r'"busy_slots": ?(\d+)', (WORK / "fleet.log").read_text()) or [0])[-1])

def leader() -> str:
    return str(next((c["name"] for c in must("pool", "status", who="operator")["coordinators"] if c["role"] == "leader"), ""))

def change_leader() -> None:
    old = leader()
    if "--drain" in sys.argv:
        must("pool", "drain", old, who="operator")
    else:
        os.killpg(NODES[old].pid, signal.SIGKILL)
        NODES[old].wait()
        time.sleep(3)
        start(old)
    time.sleep(3)

def seldom(probe: Callable[[], Any]) -> Callable[[], Any]:
    def slowly() -> Any:
        time.sleep(2)
        return probe()
    return slowly

if RECHECK:
    first = must("submit", job("first", 1))["job"]
    if not until(330, seldom(lambda: must("status", first)["state"] == "sealed")):
        setup("the job was not sealed")
    must("export", first, "-o", WORK / "first.zip")
    voter = next(w["id"] for w in must("worker", "list", who="operator")["workers"] if w.get("confirmed_shards"))
    must("worker", "ban", voter, who="operator")
    if not until(20, lambda: really_busy() and must("check-seal", WORK / "first.zip").get("rechecking")):
        setup("no recheck began")
    if not CONTROL:
        change_leader()
    done = until(220, seldom(lambda: not must("check-seal", WORK / "first.zip").get("rechecking")))
    verdict(bool(done), f"the recheck of one shard of 75 s has {'ended' if done else 'not ended in 220 s'}, and {really_busy()} volunteers are at work")

first = must("submit", job("first", 3))["job"]
if not until(20, lambda: really_busy() == 3):
    setup("the shards did not start")
small = must("submit", job("small", 1))["job"]
if not CONTROL:
    change_leader()
must("job", "cancel", small)  # only to save the time that it would take
if really_busy() != 3:
    setup("the shards did not outlast the change of leader")
ran = until(220, seldom(lambda: must("status", first)["runs"]))
now = must("status", first)
print("the pool counts", must("fleet", who="operator").get("busy"), "busy slots, and the volunteers", really_busy(), flush=True)
print("doctor:", [f["message"] for f in call("doctor", who="operator").get("findings", []) if f["subject"] == "progress"], flush=True)
verdict(bool(ran), f"the job is {now['state']}, with {now['runs']} runs of its shards of 75 s{'' if ran else ' after 220 s'}. It waits for: {now.get('waiting')}")
