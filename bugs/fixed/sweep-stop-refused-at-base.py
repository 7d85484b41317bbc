#!/usr/bin/env python3
"""Each variant of a sweep is extended twice, as the manual describes, and `sweep stop` is then run with no length. It must stop the sweep.
With --one, only variant 2 is extended, once. Usage: NAME.py BINARIES [--control] [--one]. The control extends each variant once."""
import atexit, random, json, os, re, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time
import http.client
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
signal.alarm(400)


def free_port() -> int:
    while True:
        with socket.socket() as s:
            try:
                s.bind(("127.0.0.1", random.randrange(22000, 23000)))
            except OSError:
                continue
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


def config(name: str, addresses: list[str], web_pki: bool = False) -> None:
    """Writes a copy of the analyst's config with other addresses."""
    text = re.sub(r"(?s)gateways = \[.*?\]", "gateways = " + json.dumps(addresses), (WORK / "analyst.toml").read_text())
    (WORK / f"{name}.toml").write_text(re.sub(r"(?m)^ca_pin = .*", 'ca_pin = "web-pki"', text) if web_pki else text)


def agent(name: str, *invite_flags: object, terms: tuple[object, ...] = ()) -> subprocess.Popen[bytes]:
    word = must("invite", "create", name, *invite_flags, who="operator")["invitation"]
    child = spawn(name, TIDEPOOL, "join", word, "--foreground", "--dir", WORK / name, "--cores", 1, "--busy-percent", 0, "--mains-only=false", *terms)
    if not until(60, lambda: agent_status(name).get("state") in ("waiting", "working")):
        setup(f"{name} did not join: {agent_status(name)} {(WORK / f'{name}.log').read_text()[-300:]}")
    return child


def agent_status(name: str) -> dict[str, Any]:
    return call("agent", "status", "--dir", WORK / name)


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


pool(1, 1)
for name in ("a", "b", "c"):
    agent(name)
must("sweep", "submit", job("j", 4, spins=3000000, top='args = ["{rate}"]', more="[sweep]\nrate = [1, 2]\n"), "--id", "s")
bases = [row[-2] for row in must("sweep", "table", "s", "--wait")["rows"]]
one = "--one" in sys.argv and not CONTROL
first = [must("job", "extend", base, "--shards", 1000000)["job"] for base in bases[one:]]
for base in [] if CONTROL or one else bases:
    must("job", "extend", base, "--shards", 2000000)
until(90, lambda: all(call("status", j).get("accepted", 0) >= 300 for j in first)) or setup("the extensions do not run")
answers = [call("sweep", "stop", "s") for _ in range(2)]
left = [(j["shards"], j["accepted"]) for j in must("job", "list", "--state", "running", "--label", "sweep:s")["jobs"] if j["shards"] >= 1000000]
verdict(not left, f"sweep stop said {answers[-1].get('error')!r}. Still running, as (shards, accepted): {left}")
