#!/usr/bin/env python3
"""A token that has been revoked can still make a new operator, through a request whose body was held back.

    revoked-token-finishes-request.py BINARIES_FOLDER [--control]

An operator's request has sent its headers, and trickles spaces. Its token is revoked, and gets 401 elsewhere.
A minute later the body follows. --control sends the headers only after the revocation. It needs `unshare -rmn` and `ip`.
"""
import base64, hashlib, http.client, json, os, random, re, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time, tomllib, zlib
from pathlib import Path

BIN, CONTROL, now = Path(sys.argv[1]).resolve(), "--control" in sys.argv, time.monotonic
if "IN_NAMESPACES" not in os.environ:  # mounts and a loopback network of its own
    os.execvpe("unshare", ["unshare", "-rmn", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACES": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
# Its arguments are the length of the output `wide`, of about 8 bytes a value, and a shard that fails.
KERNEL = zlib.decompress(base64.b85decode(
    'c-nnbO>fgc5S`t1Y$t9SORZ294qb;Hf}$LdssyA8Wi6lrE>(|QQn%fvar1@kv{b5+ss&UbBrf~_4jkZs_zMxI9xGKsJ#gS>Z~|tX2K9q>58j#e%zJNk#s)8J5&$6i#1ifINq;HXSF6{H'
    'orE%#p{YaM0q9qfxUuDh^=jDiI^lXds&)doS(jUPOfRT~)tZa|u86Q?YqK7-Th|69J6^P2ZFgh~$W=^htIGCPfnF1_71SdMj8UQ`7y+uAq))`rTg@^isNR&#cCbxBuZEEqM36{*H^{L;'
    '^}g1-1>&c@k%Ji!A51YYZOGD!_-N)S<X90PM<1p^5Qne|r(eGDq?_vPxS#v(0;dCU@5#*_C&>wC{%I`XL`=@(gZK_fgJmJwrz_FS%V_4cXdGN9vm<-BAKIs)NmhWvScO(N6Ewn8Ur~}G'
    'B*ihzr-7rH5{K|eQ!(gd5MHae;OJw-LIT@&H02@ANSuCIoQ~qOv*ISsi{rWy7b6y7d_-XkDKbL};|zu2YOgO)7#AtV&rvWmb4)O-$>KUU7uCaMJB!be3oL~#m;mwK6q*2+x*&jqnDcF#'
    '#a%1WyIdU{+J1@7a>&y;^k#iQxPcYV?H!20n9VSj8)e3aB~9UVlQOea=54(7GRv#?E<12{hwIn$KKg%#%h-Q8Iv?EMDYICLc%?St4&YQ$Wh2L8QF-hL2wtKOVr5F0Y9moXv}~NadoK5E'
    'nmI}{<1__(F7wS*nOLl`w;)(F0ywh&kMQmi0!AelaHbTH!?5njgPiFYE^%}=1i+55$X7QA!{$*nb>cU9itS213$Rz5Iz-I{a2kvF5#KK6mgtGi8JZ`y|4#_EHO@>^3;SfMG0|Ou133m3'
    '4ublK{TZB(X`(L6nrgJe5W;RV1nI4;!&ZG&!m1Z}@Hm6N0Q@Ia*Q6J90~u<COtTw#%MDqqHQLKwBP^I<z1Awq7f~S-$Tb<r)`~1f+Z`DeQq687s&9IYuKWv^q$(@'))


class Pool:
    """Coordinators and gateways from `tidepool init`, with default settings. With `disk_mib`, each coordinator has a disk of that size."""

    def __init__(self, coordinators=3, gateways=1, disk_mib=0, host=lambda name: "127.0.0.1"):
        self.host, self.enter = host, {}
        self.dir, self.procs, self.mounts = Path(tempfile.mkdtemp(prefix="pool-")), {}, []
        self.coordinators, self.gateways = [f"c{i + 1}" for i in range(coordinators)], [f"g{i + 1}" for i in range(gateways)]
        self.port = {name: 7401 + i for i, name in enumerate(self.coordinators + self.gateways)}
        self.cli("init", "keys", *(f"--{self.role(n)}={n}={host(n)}:{port}" for n, port in self.port.items()))
        self.tls = ssl.create_default_context(cafile=self.dir / "keys/ca.pem")
        self.tokens = {"operator": tomllib.loads((self.dir / "keys/operator.toml").read_text())["token"]}
        for name in self.coordinators if disk_mib else []:
            (self.dir / name).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_mib}m", "none", self.dir / name], check=True)
            self.mounts.append(self.dir / name)

    def role(self, name): return "coordinator" if name[0] == "c" else "gateway"
    def data(self, name): return self.dir / name / "data"

    def boot(self, agents=0, shard_time="1ms"):
        self.start(*self.port)
        any("error" not in self.cli("pool", "status") for _ in range(15))  # the operator's first command founds the pool
        self.tokens["ann"] = self.must("operator", "POST", "/accounts", {"name": "ann", "role": "analyst"})["token"]
        (self.dir / "ann.toml").write_text((self.dir / "keys/operator.toml").read_text().replace(self.tokens["operator"], self.tokens["ann"]))
        if agents:
            (self.dir / "fleet.toml").write_text(f'agents = {agents}\nseed = 1\nshard_time = "{shard_time}"\n')
            self.spawn("fleet", BIN / "tidelab", "fleet", "--operator", "keys/operator.toml", "--profile", "fleet.toml")

    def spawn(self, name, *argv):
        with open(self.dir / f"{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen(argv, stdout=log, stderr=log, cwd=self.dir, process_group=0, env=os.environ | {"TMPDIR": str(self.dir)})

    def start(self, *names):
        for name in names:
            self.spawn(name, *self.enter.get(name, []), BIN / "tidepool", self.role(name), "--config", f"keys/{name}", "--data", self.data(name))

    def kill(self, *names):
        for proc in [self.procs.pop(name) for name in names]:
            proc.kill()
            proc.wait()

    def close(self):
        self.kill(*self.procs)
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(self.dir, ignore_errors=True)

    def cli(self, *args, config="keys/operator.toml", seconds=120):
        done = subprocess.run([BIN / "tidepool", *map(str, args), "--json"], capture_output=True, text=True, timeout=seconds, cwd=self.dir,
                              env=os.environ | {"TIDEPOOL_CONFIG": config, "XDG_CACHE_HOME": str(self.dir / "cache")})
        return json.loads(done.stdout)

    def call(self, who, method, path, body=None, gateway=None, seconds=30):
        """Returns the status, or 0 for no answer, and the JSON."""
        gateway = gateway or self.gateways[0]
        link = http.client.HTTPSConnection(self.host(gateway), self.port[gateway], context=self.tls, timeout=seconds)
        try:
            link.request(method, "/api/v1" + path, json.dumps(body) if isinstance(body, dict) else body, {"Authorization": "Bearer " + self.tokens[who]})
            reply = link.getresponse()
            raw = reply.read()
            return reply.status, json.loads(raw) if raw[:1] == b"{" else {"bytes": raw}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()

    def must(self, *args, **more):
        deadline = now() + 60
        while (answer := self.call(*args, **more))[0] in (0, 429, 502, 503, 504) and now() < deadline:
            time.sleep(0.2)
        assert answer[0] == 200, (args[1:3], answer)
        return answer[1]

    def leader(self): return next(c["name"] for c in self.must("operator", "GET", "/pool")["coordinators"] if c["role"] == "leader")

    def doctor(self): return {f["subject"]: f["message"] for f in self.must("operator", "GET", "/diagnosis")["findings"]}

    def submit(self, shards, width, data=b"some data", **more):
        kernel, blob = (hashlib.sha256(file).hexdigest() for file in (KERNEL, data))
        self.must("ann", "PUT", f"/blobs/{kernel}", KERNEL)
        self.must("ann", "PUT", f"/blobs/{blob}", data, seconds=100)
        outputs = {"each": ("i64", "concat", 1), "loss": ("f64", "sum", 1), "sums": ("i64", "sum", 4), "wide": ("i64", "sum", width)}
        seed = str(random.getrandbits(60))
        return self.must("ann", "POST", "/jobs", {
            "kernel": kernel, "inputs": {"data": blob}, "seed": seed, "key": seed, "shards": shards, "args": [str(width), str(1 << 40)],
            "outputs": {name: dict(zip(("type", "reduce", "length"), spec)) for name, spec in outputs.items()}, **more})["job"]

    def wait(self, job, seconds):
        deadline = now() + seconds
        while (got := self.must("ann", "GET", f"/jobs/{job}?wait=1"))["state"] == "running" and now() < deadline:
            pass
        return got

    def mib(self, name, pattern="*"):
        """What some of a coordinator's folders take of its disk."""
        paths = list(self.data(name).glob(pattern))
        return int(subprocess.run(["du", "-smc", *paths], capture_output=True, text=True).stdout.split()[-2]) if paths else 0


def run(pool, main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        verdict = main(pool)
    finally:
        pool.close()
    print(verdict)
    sys.exit(verdict.startswith("FAIL"))


def main(pool):
    pool.boot()
    pool.tokens["olga"] = pool.must("operator", "POST", "/accounts", {"name": "olga", "role": "operator"})["token"]
    link = http.client.HTTPSConnection("127.0.0.1", pool.port["g1"], context=pool.tls, timeout=30)

    def send(text):
        link.send(b"%x\r\n%s\r\n" % (len(text), text))

    def begin():
        link.putrequest("POST", "/api/v1/accounts")
        link.putheader("Authorization", "Bearer " + pool.tokens["olga"])
        link.putheader("Transfer-Encoding", "chunked")
        link.endheaders()
        send(b" ")
        time.sleep(1)

    if not CONTROL:
        begin()
    pool.must("operator", "DELETE", "/accounts/olga/token")
    assert pool.call("olga", "GET", "/me")[0] == 401
    if CONTROL:
        begin()
    try:
        for _ in range(2 if CONTROL else 60):
            send(b" ")
            time.sleep(1)
        send(b'{"name": "olga2", "role": "operator"}')
        send(b"")
        reply = link.getresponse()
        status, got = reply.status, json.loads(reply.read())
    except (OSError, http.client.HTTPException) as error:
        status, got = 0, {"error": repr(error)}
    if "olga2" not in [account["name"] for account in pool.must("operator", "GET", "/accounts")["accounts"]]:
        return f"PASS: the revoked token made no account ({status})"
    pool.tokens["olga2"] = got.get("token", "")
    return f"FAIL: a minute after it was revoked, the token got {status} and made an operator, whose own token gets {pool.call('olga2', 'GET', '/accounts')[0]}"


run(Pool(), main)
