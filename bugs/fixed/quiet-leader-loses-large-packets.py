#!/usr/bin/env python3
"""The leader's host loses large frames, to and from everybody. It must give way, so that a job can be submitted.

    quiet-leader-loses-large-packets.py BINARIES_FOLDER [--control] [--busy] [--gateway-only | --peers-only]

The servers' network has jumbo frames. c1's switch port loses that setting, so its frames of over 2,000 bytes are lost.
--control has another coordinator lead. --busy has a job running. --gateway-only spares the links between coordinators, and --peers-only that to the gateway.
--firewall is another fault: c1's host lets in no new connection, and keeps the open ones.
--cut-from-two is a third: c1 leads five, but cannot reach c2 and c3, and the disk of c4 has no room for objects.
It needs `unshare -rmn`, `nsenter`, `ip` and `tc`.
"""
import base64, hashlib, http.client, json, os, random, re, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time, tomllib, zlib
from pathlib import Path

BIN, CONTROL, now = Path(sys.argv[1]).resolve(), "--control" in sys.argv, time.monotonic
FIVE = "--cut-from-two" in sys.argv
if "IN_NAMESPACES" not in os.environ:  # mounts and a loopback network of its own
    if not all(map(shutil.which, ("unshare", "nsenter", "ip", "tc"))) or subprocess.run(["unshare", "-rmn", "true"]).returncode:
        print("SETUP: it needs `unshare -rmn`, `nsenter`, `ip` and `tc`")
        sys.exit(2)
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
        self.port = {name: 20401 + i for i, name in enumerate(self.coordinators + self.gateways)}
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
    except Exception as error:
        print("SETUP:", repr(error))
        sys.exit(2)
    finally:
        if "-v" in sys.argv: os.system(f"tail -n 12 {pool.dir}/[cg]?.log | cut -c20-260")
        pool.close()
    print(verdict)
    sys.exit(verdict.startswith("FAIL"))


def main(pool):
    pool.spawn("network", "unshare", "-n", "sleep", "600")
    time.sleep(0.5)
    pool.enter["c1"] = inside = ["nsenter", "-t", str(pool.procs["network"].pid), "-n"]
    do = lambda words, where=[]: subprocess.run([*where, *words.split()], check=True)
    do("ip link set lo up", inside)
    for net in (0, 1):  # the coordinators' network, and the gateway's way to c1
        do(f"ip link add name near{net} mtu 9000 type veth peer name far{net} mtu 9000 netns {inside[2]}")
        do(f"ip addr add 10.77.{net}.2/24 dev near{net}"), do(f"ip link set near{net} up")
        do(f"ip addr add 10.77.{net}.1/24 dev far{net}", inside), do(f"ip link set far{net} up", inside)
    pool.spawn("network2", "unshare", "-n", "sleep", "600")
    time.sleep(0.5)
    pool.enter["g1"] = outside = ["nsenter", "-t", str(pool.procs["network2"].pid), "-n"]
    do(f"ip link set near1 netns {outside[2]}"), do(f"ip link add name near2 type veth peer name far2 netns {outside[2]}")
    do("ip addr add 10.77.2.1/24 dev near2"), do("ip link set near2 up")
    for words in ("link set lo up", "addr add 10.77.1.2/24 dev near1", "link set near1 up", "addr add 10.77.2.2/24 dev far2", "link set far2 up",
                  "route add 10.77.0.1 via 10.77.1.1", "route add 10.77.0.2 via 10.77.2.1"):
        do("ip " + words, outside)
    do("ip addr add 10.77.0.3/24 dev near0"), do("ip route add 10.77.0.3 via 10.77.2.1", outside)
    pool.boot(agents=12, shard_time="20ms")
    for _ in range(20):
        if ((leader := pool.leader()) == "c1") != CONTROL:
            break
        pool.kill(leader), time.sleep(1.5), pool.start(leader), time.sleep(2)
    assert pool.wait(pool.submit(4, 3), 60)["state"] == "sealed"
    if "--busy" in sys.argv:
        pool.submit(500_000, 682)
    time.sleep(3)
    assert (pool.leader() == "c1") != CONTROL
    (pool.dir / "k.wasm").write_bytes(KERNEL), (pool.dir / "data").write_bytes(os.urandom(100_000))
    (pool.dir / "job.toml").write_text('kernel = "k.wasm"\nseed = 1\nshards = 4\nargs = ["3", "99"]\n[inputs]\ndata = "data"\n' + "".join(
        f'[outputs.{name}]\ntype = "{kind}"\nreduce = "{how}"\nlength = {length}\n'
        for name, kind, how, length in (("each", "i64", "concat", 1), ("loss", "f64", "sum", 1), ("sums", "i64", "sum", 4), ("wide", "i64", "sum", 3))))
    devices = [("far1", inside), ("near1", outside)] * ("--peers-only" not in sys.argv) + [("far0", inside), ("near0", [])] * ("--gateway-only" not in sys.argv)
    if FIVE:
        devices = []
        do(f"fallocate -l {shutil.disk_usage(pool.dir / 'c4').free - (30 << 20)} {pool.dir}/c4/filler")
        do("ip route add blackhole 10.77.0.3/32", inside)
    for device, where in devices:
        if "--firewall" not in sys.argv:
            do(f"tc qdisc add dev {device} root tbf rate 1gbit burst 2000 limit 1m", where)
        elif device.startswith("near"):  # drops each SYN on its way to c1
            for words in ("qdisc add dev % root handle 1: htb", "class add dev % parent 1: classid 1:2 htb rate 1mbit", "qdisc add dev % parent 1:2 tbf rate 1mbit burst 40 limit 1",
                          "filter add dev % parent 1: protocol ip u32 match ip protocol 6 0xff match u8 0x02 0x12 at 33 flowid 1:2"):
                do("tc " + words.replace("%", device), where)
    began, tries = now(), []
    while now() - began < 120:
        tries.append(pool.cli("submit", "job.toml", config="ann.toml", seconds=200))
        job, deadline = tries[-1].get("job"), now() + 40
        while job and tries[-1].get("state") != "sealed" and now() < deadline:
            tries[-1] = pool.cli("status", job, config="ann.toml")
            time.sleep(0.3)
        if tries[-1].get("state") == "sealed":
            return f"PASS: {now() - began:.0f} s after the fault, {pool.leader()} leads and a new job is sealed"
    leaders = [json.loads(line)["leader"] for line in (pool.dir / "c1.log").read_text().splitlines() if '"new leader"' in line]
    return (f"FAIL: {len(tries)} submissions in {now() - began:.0f} s failed, and {leaders[-1]} still leads. The last: {tries[-1]}. "
            f"doctor: {str(pool.cli('doctor'))[:300]}")


HOSTS = {"c1": "10.77.0.1", "g1": "10.77.2.2"} | dict.fromkeys(["c2", "c3"] * FIVE, "10.77.0.3")
run(Pool(coordinators=5 if FIVE else 3, disk_mib=320 * FIVE, host=lambda name: HOSTS.get(name, "10.77.0.2")), main)
