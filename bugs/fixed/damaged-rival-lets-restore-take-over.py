#!/usr/bin/env python3
"""An unused restore on c1 starts while c2 is down, and hears c3 on the pool's data, of which one file is damaged. c3 is then emptied, as the guide says.
The restore should wait for c2, which has a job that was sealed after the backup. With --control c3's file is sound.
Usage: damaged-rival-lets-restore-take-over.py BINARIES_FOLDER [--control]"""
import atexit, base64, http.client, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time
from pathlib import Path

BIN = Path(sys.argv[1]).resolve()
TIDEPOOL = str(BIN / "tidepool")
CONTROL = "--control" in sys.argv
WORK = Path(tempfile.mkdtemp(prefix="case-"))
POOL = WORK / "pool"
os.environ["XDG_CACHE_HOME"] = str(WORK / "cache")
RUNNING, PORTS = {}, {}
# Its arguments: values in /out/v, how many of them are random, rows in /out/c, turns of a busy loop, 0, and 1 to read /in/data.
KERNEL = base64.b64decode("AGFzbQEAAAABPwlgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gBX9/f35/AX9gBH9+f38Bf2ABfwF+YAABfmADf39/AGAAAALPAQYWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQpyYW5kb21fZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQlwYXRoX29wZW4AARZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGZkX3dyaXRlAAIWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQhhcmdzX2dldAAAFndhc2lfc25hcHNob3RfcHJldmlldzEIZmRfcHJlYWQAAxZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxB2ZkX3NlZWsABAMFBAUGBwgFAwEAAQYGAX4BQgALBxMCBm1lbW9yeQIABl9zdGFydAAJCpYEBDoCAX8BfiAAQQJ0KAKAASEBAkADQCABLQAARQ0BIAJCCn4gATEAAEIwfXwhAiABQQFqIQEMAAsLIAILSgEBfiMAQpX4qfqXt96bnn98IgAkACAAIABCHoiFQrnLk+fR7ZGsv39+IQAgACAAQhuIhULro8SZsbeS6JR/fiEAIAAgAEIfiIULgAEBAX8gAUENdkEBakAAGgJAA0AgAyACTw0BIANBA3QQB0L//////////4B/g0KAgICAgICAgMAAhDcDgIAEIANBAWohAwwACwtBBEEAIABBAUEJQsAAQgBBAEEgEAEaQRBBgIAENgIAQRQgAUEDdDYCAEEgKAIAQRBBAUEkEAIaC4sCAgJ+AX9BgAFBgAIQAxpBKEEIEAAaQSgpAwAkAEEFEAZCAFIEQBAHQQUQBoJQBEAACwtBBBAGIQACQANAIABQDQEgAUKt/tXk1IX9qNgAfiAAfCEBIABCAX0hAAwACwtBMCABNwMAQQYQBkIBg0IAUgRAQQNBAEECQQRBAEIGQgBBAEEgEAEEQAALQSAoAgBCAEECQTgQBRpBEEHAADYCAEEUQQg2AgBBICgCAEEQQQEQB0E4KQMAQgh9gkEkEAQEQAALIwBBwAApAwCFJAALQQBBARAGp0ECEAanEAhBAxAGpyECQQYQBkICg1AEQBAHQQMQBkIBfIKnIQILQQEgAkEBdCACQQF0EAgLCwwBAEEACwZ2Y2RhdGE=")


@atexit.register
def clean_up():
    for name in list(RUNNING):
        stop(name, signal.SIGKILL)
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(ok, text):
    print(("PASS: " if ok else "FAIL: ") + text, flush=True)
    sys.exit(0 if ok else 1)


def need(ok, what):
    if not ok:
        print("SETUP: " + what, flush=True)
        sys.exit(2)
    return ok


def until(seconds, probe):
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found


def address(name):
    """A loopback address whose port is free, and whose monitor's port is too."""
    while name not in PORTS:
        port = random.randrange(20000, 20500)
        try:
            with socket.socket() as a, socket.socket() as b:
                a.bind(("127.0.0.1", port)), b.bind(("127.0.0.1", port + 500))
            if port not in PORTS.values():
                PORTS[name] = port
        except OSError:
            pass
    return f"127.0.0.1:{PORTS[name]}"


def hosts(*names):
    return ",".join(f"{name}={address(name)}" for name in names)


def spawn(name, *argv):
    with open(WORK / f"{name}.log", "a") as log:
        RUNNING[name] = subprocess.Popen([str(a) for a in argv], stdout=log, stderr=log, start_new_session=True)


def data(name):
    return WORK / f"{name}.data"


def start(*names, program=None):
    for name in names:
        settings = POOL / name / "node.toml"
        settings.write_text(re.sub(r"(?m)^monitor = .*", f"monitor = '127.0.0.1:{PORTS[name] + 500}'", settings.read_text()))
        role = {"c": "coordinator", "g": "gateway", "k": "keeper"}[name[0]]
        spawn(name, program or TIDEPOOL, role, "--config", POOL / name, "--data", data(name))


def stop(name, how=signal.SIGTERM):
    child = RUNNING.pop(name)
    if child.poll() is None:
        os.killpg(child.pid, how)
    child.wait()


def call(*args, who="operator", program=None, timeout=100):
    """Runs a command, and returns its JSON, with its exit code as "exit"."""
    env = os.environ | {"TIDEPOOL_CONFIG": str(POOL / f"{who}.toml")}
    try:
        done = subprocess.run([program or TIDEPOOL, *map(str, args), "--json"], env=env, cwd=WORK, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return {"error": f"no answer in {timeout} s", "exit": -1}
    return json.loads(done.stdout or "{}") | {"exit": done.returncode}


def must(*args, **options):
    answer = call(*args, **options)
    need(answer["exit"] == 0, f"{args}: {answer}")
    return answer


def doctor():
    return {f["subject"]: f for f in call("doctor").get("findings", [])}


def all_up(count, seconds=60):
    def probe():
        members = call("pool", "status").get("coordinators", [])
        return len(members) == count and all(m["reachable"] and m["role"] != "learner" and not m.get("behind") for m in members)
    return until(seconds, probe)


def leader():
    return until(30, lambda: next((c["name"] for c in call("pool", "status").get("coordinators", []) if c["role"] == "leader"), None))


def readyz(name):
    try:
        link = http.client.HTTPConnection("127.0.0.1", PORTS[name] + 500, timeout=5)
        link.request("GET", "/readyz")
        answer = link.getresponse()
        return answer.status, answer.read().decode().strip()
    except OSError as error:
        return 0, str(error)


def volunteers(count, program=None, first=0):
    for i in range(first, first + count):
        word = must("invite", "create", f"owner{i}", program=program)["invitation"]
        spawn(f"a{i}", program or TIDEPOOL, "agent", "--dir", WORK / f"a{i}", "--invitation", word, "--slots", 1)


def job_file(name, shards=4, values=4, turns=0, input_bytes=0, seed=1):
    (WORK / "k.wasm").write_bytes(KERNEL)
    text = f'kernel = "k.wasm"\nseed = {seed}\nshards = {shards}\nargs = ["{values}", "{values}", "0", "{turns}", "0", "{int(input_bytes > 0)}"]\n'
    if input_bytes:
        (WORK / f"{name}.bin").write_bytes(os.urandom(input_bytes))
        text += f'[inputs]\ndata = "{name}.bin"\n'
    (WORK / f"{name}.toml").write_text(text + f'[outputs.v]\ntype = "i64"\nlength = {values}\nreduce = "sum"\n')
    return WORK / f"{name}.toml"


import hashlib, http.server, urllib.parse


class Bucket(http.server.BaseHTTPRequestHandler):
    """As much of S3 as a pool uses, on loopback. `fault` may return a status to refuse a request with."""
    protocol_version, objects, fault = "HTTP/1.1", {}, staticmethod(lambda method, key: None)

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), "ETag": '"%s"' % hashlib.md5(body).hexdigest(), "Last-Modified": self.date_time_string(), **headers}.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        self.wfile.write(body)

    def serve(self):
        url = urllib.parse.urlsplit(self.path)
        key = urllib.parse.unquote(url.path).strip("/").partition("/")[2]
        body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        if len(body) < length:
            self.close_connection = True
        elif status := Bucket.fault(self.command, key):
            self.answer(status, b"<Error><Code>%s</Code><Message>refused</Message></Error>" % (b"AccessDenied" if status == 403 else b"ServiceUnavailable"))
        elif self.command == "PUT":
            self.objects[key] = body
            self.answer(200)
        elif self.command == "DELETE":
            self.objects.pop(key, None)
            self.answer(204)
        elif not key:
            prefix = urllib.parse.parse_qs(url.query).get("prefix", [""])[0]
            names = sorted({prefix + "".join(k[len(prefix):].partition("/")[:2]) for k in list(self.objects) if k.startswith(prefix)})
            rows = [f"<CommonPrefixes><Prefix>{n}</Prefix></CommonPrefixes>" if n.endswith("/") else f"<Contents><Key>{n}</Key></Contents>" for n in names]
            self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(rows)}</ListBucketResult>".encode())
        elif (found := self.objects.get(key)) is None:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif part := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            self.answer(206, found[int(part[1]):int(part[2]) + 1], Content_Range=f"bytes {part[1]}-{part[2]}/{len(found)}")
        else:
            self.answer(200, found)

    do_GET = do_PUT = do_DELETE = serve


class BucketServer(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_):
        pass


BUCKET = BucketServer(("127.0.0.1", int(address("bucket").split(":")[1])), Bucket)
threading.Thread(target=BUCKET.serve_forever, daemon=True).start()


def use_bucket(name, prefix="pool"):
    """Gives a coordinator's settings the bucket, or with no prefix takes it away."""
    path = POOL / name / "node.toml"
    text = path.read_text().partition("\n[coordinator.bucket]")[0]
    if prefix:
        text += f'\n[coordinator.bucket]\nurl = "http://127.0.0.1:{BUCKET.server_port}/bucket/{prefix}"\naccess_key = "key"\nsecret_key = "secret"\n'
    path.write_text(text)


def folders():
    counts = {}
    for key in list(Bucket.objects):
        counts[key.rpartition("/")[0]] = counts.get(key.rpartition("/")[0], 0) + 1
    return counts




ALL = ["c1", "c2", "c3"]


def A(*a, **k):
    return call(*a, who="analyst", **k)


def pool(program=None, bucket=False, agents=3, names=ALL):
    must("init", POOL, "--coordinator", hosts(*names), "--gateway", hosts("g1"), program=program)
    for name in names if bucket else []:
        use_bucket(name)
    start(*names, "g1", program=program)
    need(all_up(len(names)), "the pool did not start")
    must("account", "add", "analyst", "-o", POOL / "analyst.toml", program=program)
    volunteers(agents, program=program)


def job(name, head="", **k):
    path = job_file(name, **k)
    path.write_text(head + "\n" + path.read_text())
    return path


def ills():
    return [(f["subject"], f["message"]) for f in doctor().values() if f["severity"] not in ("fine", "ok")]

pool()
must("backup", "pool.backup")
stop("c1", signal.SIGKILL)
shutil.rmtree(data("c1"))
must("restore", "pool.backup", "--config", POOL / "c1", "--data", data("c1"))
later = must("submit", job("later"), "--wait", who="analyst")["job"]
stop("c2")
stop("c3")
for path in [] if CONTROL else data("c3").rglob("MANIFEST-*"):
    path.write_bytes(b"x" * path.stat().st_size)
start("c3", "c1")
need(until(30, lambda: re.search("c3 has (an old, damaged|a damaged store|other data)", readyz("c1")[1])), f"c1 has not heard c3: {readyz('c1')}")
time.sleep(5)
print("c1 says:", readyz("c1")[1])
stop("c3")
shutil.rmtree(data("c3"))
start("c3")
until(20, lambda: readyz("c3")[0] == 200 and readyz("g1")[0] == 200)
need(readyz("c1")[0] and readyz("c3")[0], "c1 or c3 does not run")
why = A("status", later).get("error", "")
verdict("there is no job" not in why, f"of a sealed job, the pool says: {why[:200]}")
