#!/usr/bin/env python3
"""A pool of three is restored on c1, and only c1 is started. It serves nothing until another has caught up, so its /readyz
should be 503 with that reason (docs/operating.md#watch). With --control, all three are started.
Usage: restored-leader-is-ready.py BINARIES_FOLDER [--control]"""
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
        port = random.randrange(20000, 22700)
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


ALL = ["c1", "c2", "c3"]
must("init", POOL, "--coordinator", hosts(*ALL), "--gateway", hosts("g1"))
start(*ALL, "g1")
need(all_up(3), "the pool did not start")
must("backup", "pool.backup")
for name in ALL:
    stop(name)
for name in ALL:
    shutil.rmtree(data(name))
must("restore", "pool.backup", "--config", POOL / "c1", "--data", data("c1"))
start(*(ALL if CONTROL else ["c1"]))
must("recover", "--config", POOL / "c1", *([] if CONTROL else ["--lost", "c2,c3"]))
time.sleep(5)
before, why, after = readyz("c1"), call("pool", "status").get("error"), readyz("c1")
verdict(not why or before[0] != 200 or after[0] != 200, f"c1's /readyz is {after}, and the pool says {why or 'that it works'!r}")
