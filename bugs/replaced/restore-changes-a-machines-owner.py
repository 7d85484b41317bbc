#!/usr/bin/env python3
"""Alice's second machine joins after a backup, and is then invited to a group, which leaves it hers. The pool is restored, and
the machine comes back by itself. It should still be Alice's, or say that it must join again. Otherwise she and Bob make three owners.
With --control, it is never invited to the group.
Usage: restore-changes-a-machines-owner.py BINARIES_FOLDER [--control]"""
import atexit, base64, http.client, json, os, random, re, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time
from pathlib import Path

BIN = Path(sys.argv[1]).resolve()
TIDEPOOL = str(BIN / "tidepool")
CONTROL = "--control" in sys.argv
WORK = Path(tempfile.mkdtemp(prefix="case-"))
POOL = WORK / "pool"
OWN_ENVIRONMENT = dict(os.environ)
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


must("init", POOL, "--coordinator", hosts("c1"), "--gateway", hosts("g1"))
start("c1", "g1")
need(all_up(1), "the pool did not start")
must("account", "add", "analyst", "-o", POOL / "analyst.toml")
alice, bob = must("invite", "create", "alice", "--uses", 2)["invitation"], must("invite", "create", "bob")["invitation"]
group = must("invite", "create", "harbour-study", "--group", "harbour", "--uses", 10)["invitation"]


def connected(count, seconds=20):
    return until(seconds, lambda: sum(w["connected"] for w in workers()) == count)


for name, word in (("alice1", alice), ("bob1", bob)):
    agent(name, "--invitation", word, "--slots", 1)
need(connected(2), "the machines did not join")
must("backup", "pool.backup")
for word in [alice] if CONTROL else [alice, group]:
    spawn("alice2", TIDEPOOL, "join", word, "--foreground", "--dir", WORK / "alice2", "--cores", 1, "--busy-percent", 0, "--mains-only=false")
    need(until(20, lambda: agent_status("alice2").get("state") in ("waiting", "working")) and connected(3), "the third machine did not join")
    time.sleep(1)
    stop("alice2")
    connected(2)
need(workers()[2]["owner"] == "alice", "the group's invitation changed its owner")

stop("c1")
shutil.rmtree(data("c1"))
must("restore", "pool.backup", "--config", POOL / "c1", "--data", data("c1"))
start("c1")
must("recover", "--config", POOL / "c1")
need(all_up(1), "the restored pool did not start")
agent("alice2")
connected(3, 40)
owners = [w["owner"] for w in workers()]
path = job_file("job")
path.write_text('assurance = "strict"\n' + path.read_text())
job = must("submit", path, who="analyst")["job"]
sealed = until(15, lambda: call("status", job, who="analyst").get("state") == "sealed")
verdict(set(owners) == {"alice", "bob"}, f"the owners are {owners}, and a strict job {'is sealed by the machines of two people' if sealed else 'waits for a third'}")
