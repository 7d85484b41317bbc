#!/usr/bin/env python3
"""The guide's nginx reaches the gateway at 2 MiB/s. curl uploads a batch of chunks through it with the header Tidepool-Show-Life, and that must succeed.
Usage: NAME.py BINARIES [--control] [--direct] [--submit]. The control leaves the header out, and --direct leaves nginx out.
--submit runs `tidepool submit` with no coordinator_pin instead, and its control has that pin."""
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

def front(gateways: list[str]) -> str:
    """Runs nginx with the server and upstream blocks that docs/operating.md gives, and returns its address."""
    port, nginx = free_port(), shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin") or setup("nginx is not installed")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "front.key", "-out", "front.pem",
                    "-subj", "/CN=front", "-addext", "subjectAltName=IP:127.0.0.1", "-days", "2"], cwd=WORK, capture_output=True, check=True)
    ENV["SSL_CERT_FILE"] = str(WORK / "front.pem")
    temporary = "".join(f"{kind}_temp_path {WORK}/nginx-{kind}; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (WORK / "nginx.conf").write_text(f"""daemon off; master_process off; pid {WORK}/nginx.pid; error_log stderr; events {{}}
http {{ {temporary} log_format tried '$request $status $upstream_addr $upstream_status'; access_log {WORK}/access.log tried;
upstream tidepool {{
    zone tidepool 64k;
    hash $remote_addr consistent;
    {" ".join(f"server {ADDRESS[g]} max_fails=0;" for g in gateways)}
}}
server {{
    listen 127.0.0.1:{port} ssl;
    ssl_protocols TLSv1.2 TLSv1.3;  # as in Debian's nginx.conf
    ssl_certificate     {WORK}/front.pem;
    ssl_certificate_key {WORK}/front.key;
    client_max_body_size 0;
    if ($server_protocol = HTTP/1.0) {{ return 505; }}
    location / {{
        proxy_pass https://tidepool;
        proxy_ssl_name localhost;
        proxy_ssl_protocols TLSv1.3;
        proxy_ssl_verify on;
        proxy_ssl_trusted_certificate {KEYS}/ca.pem;
        proxy_connect_timeout 1s;
        proxy_next_upstream error timeout http_503;
        proxy_http_version 1.1;
        proxy_set_header Host $http_host;
        proxy_set_header Upgrade $http_upgrade;
        proxy_set_header Connection $http_connection;
        proxy_buffering off;
        proxy_request_buffering off;
        proxy_read_timeout 20m;
    }}
}} }}""")
    spawn("nginx", nginx, "-e", "stderr", "-p", WORK, "-c", WORK / "nginx.conf")
    config("front", [f"127.0.0.1:{port}"], web_pki=True)
    if not until(15, lambda: call("job", "list", who="front")["_code"] == 0):
        setup(f"nginx does not serve: {call('job', 'list', who='front')} {(WORK / 'nginx.log').read_text()[-400:]}")
    return f"127.0.0.1:{port}"


import hashlib, tomllib


def thin_link(to: str, rate: int) -> str:
    server = socket.socket()
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    server.bind(("127.0.0.1", free_port()))
    server.listen()
    def pump(a: socket.socket, b: socket.socket) -> None:
        try:
            while data := a.recv(16384):
                b.sendall(data)
                time.sleep(len(data) / rate)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            pass
    def serve() -> None:
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", int(to.split(":")[1])))
            for pair in ((near, far), (far, near)):
                threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{server.getsockname()[1]}"


pool(1, 1)
ADDRESS["g1"] = thin_link(ADDRESS["g1"], 2 << 20)
address, authority = front(["g1"]), WORK / "front.pem"
if "--direct" in sys.argv:
    address, authority = ADDRESS["g1"].replace("127.0.0.1", "localhost"), KEYS / "ca.pem"
if "--submit" in sys.argv:
    (WORK / "plain.toml").write_text(re.sub(r"(?m)^coordinator_pin.*", "", (WORK / "front.toml").read_text()))
    (WORK / "big").write_bytes(os.urandom(24 << 20))
    answer = call("submit", job("j", 2, more='[inputs]\nd = "big"'), who="front" if CONTROL else "plain", seconds=70)
    verdict(answer["_code"] == 0, f"{answer.get('error')} after {answer['_took']} s")
token = tomllib.loads((WORK / "analyst.toml").read_text())["token"]
(WORK / "batch").write_bytes(b"".join(struct.pack(">I", 65536) + os.urandom(65536) for _ in range(120)))
began = time.monotonic()
done = subprocess.run(["curl", "-sSv", "--max-time", "70", "--cacert", authority, "-H", f"Authorization: Bearer {token}", "-w", " status %{http_code}, %{size_upload} bytes sent",
                       *([] if CONTROL else ["-H", "Tidepool-Show-Life: yes"]), "--data-binary", f"@{WORK}/batch", f"https://{address}/api/v1/blobs/{hashlib.sha256(b'index').hexdigest()}/chunks"],
                      env=ENV, capture_output=True, text=True)
verdict("status 200" in done.stdout, f"after {time.monotonic() - began:.0f} s and {done.stderr.count('102 Processing')} signs of life: {' '.join(done.stdout.split())} {re.findall('curl: .*', done.stderr)}")
