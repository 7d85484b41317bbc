#!/usr/bin/env python3
"""Two machines join a confidential group after a backup, and the operator bans one of them by its id. The pool is restored,
both machines come back by themselves, the honest one first, and the operator repeats the ban as the guide says.
The ban should hit the same machine, or be refused. With --control, the backup is taken after both have joined.
Usage: ban-after-restore-hits-another.py BINARIES_FOLDER [--control]"""
import atexit, base64, http.client, json, os, random, re, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time
from pathlib import Path

BIN = Path(sys.argv[1]).resolve()
TIDEPOOL = str(BIN / "tidepool")
CONTROL = "--control" in sys.argv
WORK = Path(tempfile.mkdtemp(prefix="case-"))
POOL = WORK / "pool"
os.environ.update(HOME=str(WORK), XDG_CACHE_HOME=str(WORK / "cache"), XDG_CONFIG_HOME=str(WORK / "config"))
RUNNING, PORTS = {}, {}
# Its arguments: values in /out/v, how many of them are random, rows in /out/c, turns of a busy loop, 0, and 1 to read /in/data.
KERNEL = base64.b64decode("AGFzbQEAAAABPwlgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gBX9/f35/AX9gBH9+f38Bf2ABfwF+YAABfmADf39/AGAAAALPAQYWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQpyYW5kb21fZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQlwYXRoX29wZW4AARZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGZkX3dyaXRlAAIWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQhhcmdzX2dldAAAFndhc2lfc25hcHNob3RfcHJldmlldzEIZmRfcHJlYWQAAxZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxB2ZkX3NlZWsABAMFBAUGBwgFAwEAAQYGAX4BQgALBxMCBm1lbW9yeQIABl9zdGFydAAJCpYEBDoCAX8BfiAAQQJ0KAKAASEBAkADQCABLQAARQ0BIAJCCn4gATEAAEIwfXwhAiABQQFqIQEMAAsLIAILSgEBfiMAQpX4qfqXt96bnn98IgAkACAAIABCHoiFQrnLk+fR7ZGsv39+IQAgACAAQhuIhULro8SZsbeS6JR/fiEAIAAgAEIfiIULgAEBAX8gAUENdkEBakAAGgJAA0AgAyACTw0BIANBA3QQB0L//////////4B/g0KAgICAgICAgMAAhDcDgIAEIANBAWohAwwACwtBBEEAIABBAUEJQsAAQgBBAEEgEAEaQRBBgIAENgIAQRQgAUEDdDYCAEEgKAIAQRBBAUEkEAIaC4sCAgJ+AX9BgAFBgAIQAxpBKEEIEAAaQSgpAwAkAEEFEAZCAFIEQBAHQQUQBoJQBEAACwtBBBAGIQACQANAIABQDQEgAUKt/tXk1IX9qNgAfiAAfCEBIABCAX0hAAwACwtBMCABNwMAQQYQBkIBg0IAUgRAQQNBAEECQQRBAEIGQgBBAEEgEAEEQAALQSAoAgBCAEECQTgQBRpBEEHAADYCAEEUQQg2AgBBICgCAEEQQQEQB0E4KQMAQgh9gkEkEAQEQAALIwBBwAApAwCFJAALQQBBARAGp0ECEAanEAhBAxAGpyECQQYQBkICg1AEQBAHQQMQBkIBfIKnIQILQQEgAkEBdCACQQF0EAgLCwwBAEEACwZ2Y2RhdGE=")


@atexit.register
def clean_up():
    for name in list(RUNNING):
        stop(name, signal.SIGKILL)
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
        port = random.randrange(13000, 15000)
        try:
            with socket.socket() as a, socket.socket() as b:
                a.bind(("127.0.0.1", port)), b.bind(("127.0.0.1", port + 10000))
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
        link = http.client.HTTPConnection("127.0.0.1", PORTS[name] + 10000, timeout=5)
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


def agent(name, *args, program=None):
    spawn(name, program or TIDEPOOL, "agent", "--dir", WORK / name, *args)


def agent_status(name):
    return call("agent", "status", "--dir", WORK / name)


def workers():
    return call("worker", "list").get("workers", [])


def have_lead(*names):
    for _ in range(20):
        if (now := leader()) in names:
            return now
        call("pool", "drain", now)
        all_up(len(call("pool", "status").get("coordinators", [])))
    need(False, f"none of {names} would lead")


ALL = ["c1"]
must("init", POOL, "--coordinator", hosts(*ALL), "--gateway", hosts("g1"))
start(*ALL, "g1")
need(all_up(1), "the pool did not start")
must("account", "add", "analyst", "-o", POOL / "analyst.toml")


def owner(name):
    return next((w for w in workers() if w["owner"] == name), {})


def join(name, word):
    agent(name, "--invitation", word, "--slots", 1)
    need(until(20, lambda: owner(name).get("connected")), f"{name} did not join")


words = {name: must("invite", "create", name, "--group", "secret")["invitation"] for name in ("first", "second", "stolen", "honest")}
for name in ("first", "second"):
    join(name, words[name])
if not CONTROL:
    must("backup", "pool.backup")
for name in ("stolen", "honest"):
    join(name, words[name])
if CONTROL:
    must("backup", "pool.backup")
banned = owner("stolen")["id"]
must("worker", "ban", banned)
print("the audit log says:", must("audit-log")["entries"][-1]["action"])

time.sleep(2)
for name in ("stolen", "honest", *ALL):  # both laptops are off for the night
    stop(name)
shutil.rmtree(data("c1"))
must("restore", "pool.backup", "--config", POOL / "c1", "--data", data("c1"))
start(*ALL)
must("recover", "--config", POOL / "c1")
need(all_up(1), "the restored pool did not start")
for name in ("honest", "stolen"):
    agent(name, "--slots", 1)
    until(30, lambda: owner(name).get("connected"))
answer = call("worker", "ban", banned)
if answer["exit"]:
    verdict(True, f"the repeated ban was refused: {answer.get('error')}")
if answer["owner"] == "stolen":
    verdict(True, "the repeated ban hit the same machine")

path = job_file("confidential", input_bytes=4096)
path.write_text('group = "secret"\n' + path.read_text())
job = call("submit", path, "--wait", who="analyst", timeout=40)
secret = (WORK / "confidential.bin").read_bytes()
leaked = any(f.is_file() and secret in f.read_bytes() for f in (WORK / "stolen").rglob("*"))
verdict(False, f"`worker ban {banned}` banned the machine of {answer['owner']!r}. The one that had been banned is worker {owner('stolen').get('id')}, "
        f"{owner('stolen').get('standing')}, and {'has' if leaked else 'has not'} fetched the input of a new confidential job ({job.get('state')})")
