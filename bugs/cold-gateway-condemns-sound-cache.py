#!/usr/bin/env python3
"""Four machines of an office use the guide's nginx cache, which is sound. The gateway gets the input from the coordinator at 100 KiB/s.
The input should cross the office's link about once. In the control it is the office's own link that has that speed.
Usage: NAME.py BINARIES [--control]"""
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

import base64
# Its arguments: values in /out/v, how many of them are random, rows in /out/c, turns of a busy loop, 0, and 1 to read /in/data.
KERNEL = base64.b64decode("AGFzbQEAAAABPwlgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gBX9/f35/AX9gBH9+f38Bf2ABfwF+YAABfmADf39/AGAAAALPAQYWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQpyYW5kb21fZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQlwYXRoX29wZW4AARZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGZkX3dyaXRlAAIWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQhhcmdzX2dldAAAFndhc2lfc25hcHNob3RfcHJldmlldzEIZmRfcHJlYWQAAxZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxB2ZkX3NlZWsABAMFBAUGBwgFAwEAAQYGAX4BQgALBxMCBm1lbW9yeQIABl9zdGFydAAJCpYEBDoCAX8BfiAAQQJ0KAKAASEBAkADQCABLQAARQ0BIAJCCn4gATEAAEIwfXwhAiABQQFqIQEMAAsLIAILSgEBfiMAQpX4qfqXt96bnn98IgAkACAAIABCHoiFQrnLk+fR7ZGsv39+IQAgACAAQhuIhULro8SZsbeS6JR/fiEAIAAgAEIfiIULgAEBAX8gAUENdkEBakAAGgJAA0AgAyACTw0BIANBA3QQB0L//////////4B/g0KAgICAgICAgMAAhDcDgIAEIANBAWohAwwACwtBBEEAIABBAUEJQsAAQgBBAEEgEAEaQRBBgIAENgIAQRQgAUEDdDYCAEEgKAIAQRBBAUEkEAIaC4sCAgJ+AX9BgAFBgAIQAxpBKEEIEAAaQSgpAwAkAEEFEAZCAFIEQBAHQQUQBoJQBEAACwtBBBAGIQACQANAIABQDQEgAUKt/tXk1IX9qNgAfiAAfCEBIABCAX0hAAwACwtBMCABNwMAQQYQBkIBg0IAUgRAQQNBAEECQQRBAEIGQgBBAEEgEAEEQAALQSAoAgBCAEECQTgQBRpBEEHAADYCAEEUQQg2AgBBICgCAEEQQQEQB0E4KQMAQgh9gkEkEAQEQAALIwBBwAApAwCFJAALQQBBARAGp0ECEAanEAhBAxAGpyECQQYQBkICg1AEQBAHQQMQBkIBfIKnIQILQQEgAkEBdCACQQF0EAgLCwwBAEEACwZ2Y2RhdGE=")
SIZE, RATE, MACHINES = 11 << 20, 100 << 10, 4


def link(at: str, to: str, rate: float) -> list[int]:
    """Relays connections. Their answers share a rate. Returns a count of the answers' bytes."""
    server, carried, wire = socket.create_server(("127.0.0.1", int(at.split(":")[1]))), [0], threading.Lock()
    free = [0.0]
    def pump(a: socket.socket, b: socket.socket, answers: bool) -> None:
        try:
            while data := a.recv(8192):
                if answers:
                    with wire:
                        carried[0] += len(data)
                        free[0] = due = max(free[0], time.monotonic()) + len(data) / rate
                    time.sleep(max(0, due - time.monotonic()))
                b.sendall(data)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            a.close()
            b.close()
    def serve() -> None:
        while True:
            near = server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", int(to.split(":")[1])))
            except OSError:
                near.close()
                continue
            for pair in ((near, far, False), (far, near, True)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return carried


ADDRESS.update({name: f"127.0.0.1:{free_port()}" for name in ("c1", "g1", "inner", "office", "cache")})
must("init", KEYS, f"--coordinator=c1={ADDRESS['c1']}", f"--gateway=g1={ADDRESS['g1']}")
link(ADDRESS["c1"], ADDRESS["inner"], 1e12 if CONTROL else RATE)
crossed = link(ADDRESS["office"], ADDRESS["g1"], RATE if CONTROL else 1e12)
for name in ("c1", "g1"):
    file = KEYS / name / "node.toml"
    file.write_text(re.sub(r"(?m)^monitor = .*", "monitor = ''", file.read_text()).replace(f"listen = '{ADDRESS['c1']}'", f"listen = '{ADDRESS['inner']}'"))
    start(name)
must("account", "add", "analyst", "-o", WORK / "analyst.toml", who="operator")
temporary = "".join(f"{kind}_temp_path {WORK}/nginx-{kind}; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
(WORK / "nginx.conf").write_text(f"""daemon off; master_process off; pid {WORK}/nginx.pid; error_log stderr; events {{}}
http {{ {temporary} log_format timed '$status $upstream_cache_status $request_time $bytes_sent'; access_log {WORK}/access.log timed;
proxy_cache_path {WORK}/office levels=1:2 keys_zone=tidepool:8m max_size=200g inactive=30d use_temp_path=off;
upstream tidepool_gateways {{ server {ADDRESS["office"]}; keepalive 64; }}
server {{ listen {ADDRESS["cache"]}; location /cached/ {{
    proxy_pass https://tidepool_gateways; proxy_ssl_protocols TLSv1.3; proxy_http_version 1.1; proxy_set_header Connection "";
    proxy_cache tidepool; proxy_cache_lock on; proxy_cache_lock_age 20s; proxy_cache_lock_timeout 20s;
}} }} }}""")
spawn("nginx", shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin") or setup("nginx is not installed"), "-e", "stderr", "-p", WORK, "-c", WORK / "nginx.conf")
for i in range(MACHINES):
    agent(f"a{i}", "--gateway", ADDRESS["office"], "--cache", f"http://{ADDRESS['cache']}")
(WORK / "k.wasm").write_bytes(KERNEL)
(WORK / "data").write_bytes(os.urandom(SIZE))
(WORK / "j.toml").write_text('kernel = "k.wasm"\nseed = 1\nshards = 200\nargs = ["4", "4", "0", "0", "0", "1"]\n[inputs]\ndata = "data"\n[outputs.v]\ntype = "i64"\nlength = 4\nreduce = "sum"\n')
submitted, began = must("submit", WORK / "j.toml")["job"], time.monotonic()
sealed = until(160, lambda: time.sleep(1) or call("status", submitted).get("state") == "sealed")
left = [line for i in range(MACHINES) for line in (WORK / f"a{i}.log").read_text().splitlines() if "instead of the cache" in line]
served = (WORK / "access.log").read_text().splitlines() or setup("the cache was not used")
print(*left, f"the cache's last answers: {served[-8:]}", sep="\n")
verdict(not any("far slower" in line for line in left), f"{'sealed' if sealed else 'not sealed'} after {time.monotonic() - began:.0f} s. Agents left the cache {len(left)} times, "
        f"and {crossed[0] / SIZE:.1f} times the input crossed the office's link")
