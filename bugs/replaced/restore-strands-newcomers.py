#!/usr/bin/env python3
"""A machine joins with its office's invitation, and the pool is then restored from an earlier backup that has that invitation.
The machine should come back by itself, or its status should say that it must join again. Kin: hashicorp/nomad#20024.
Usage: restore-strands-newcomers.py BINARIES_FOLDER"""
import atexit, json, os, re, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

TIDEPOOL = str(Path(sys.argv[1]).resolve() / "tidepool")
WORK = Path(tempfile.mkdtemp(prefix="case-"))
CHILDREN = []


@atexit.register
def clean_up():
    for child in reversed(CHILDREN):
        if child.poll() is None:
            child.send_signal(signal.SIGCONT)
            child.terminate()
            try:
                child.wait(10)
            except subprocess.TimeoutExpired:
                os.killpg(child.pid, signal.SIGKILL)
    shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(ok, text):
    print(("PASS: " if ok else "FAIL: ") + text, flush=True)
    sys.exit(0 if ok else 1)


def spawn(argv, log):
    with open(WORK / log, "a") as out:
        CHILDREN.append(subprocess.Popen([str(a) for a in argv], stdout=out, stderr=out, start_new_session=True))
    return CHILDREN[-1]


def until(seconds, probe):
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.25)
    return found


def call(*args, who="analyst"):
    env = os.environ | {"TIDEPOOL_CONFIG": str(WORK / "pool" / f"{who}.toml")}
    done = subprocess.run([TIDEPOOL, *map(str, args), "--json"], env=env, capture_output=True, text=True, timeout=100)
    return json.loads(done.stdout)


def up(*flags):
    """Starts a pool, and returns its first gateway's port."""
    spawn([TIDEPOOL, "up", "--dir", WORK / "pool", *flags], "up.log")
    until(60, (WORK / "pool/pool.json").exists) or sys.exit("SETUP: the pool did not start")
    return int(re.search(r"127\.0\.0\.1:(\d+)", (WORK / "pool/analyst.toml").read_text())[1])


def invitation(name, port=None):
    made = call("invite", "create", name, *(["--gateway", f"127.0.0.1:{port}"] if port else []), who="operator")
    return made["invitation"]


def state(name):
    return call("agent", "status", "--dir", WORK / name)


def office(name):
    spawn([TIDEPOOL, "agent", "--dir", WORK / name, "--invitation", WORD, "--slots", 1], f"{name}.log")
    until(30, lambda: online(name)) or sys.exit(f"SETUP: {name} did not join")


def online(name):
    return state(name).get("state") in ("waiting", "working")


up("--coordinators", 1)
WORD = call("invite", "create", "office", "--uses", 50, who="operator")["invitation"]
office("early")
"error" in call("backup", WORK / "backup", who="operator") and sys.exit("SETUP: no backup")
office("late")
node = next(n for n in json.loads((WORK / "pool/pool.json").read_text())["nodes"] if n["role"] == "coordinator")
os.kill(node["pid"], signal.SIGKILL)
time.sleep(2)
shutil.rmtree(node["data"])
"error" in call("restore", WORK / "backup", *node["argv"][2:]) and sys.exit("SETUP: no restore")
spawn(node["argv"], "restored.log")
"error" in call("recover", *node["argv"][2:]) and sys.exit("SETUP: no recovery")
until(60, lambda: "error" not in call("fleet", who="operator")) or sys.exit("SETUP: the restored pool does not answer")
time.sleep(20)  # an agent tries again within 16 s
until(40, lambda: online("early")) or sys.exit("SETUP: not even the machine that is in the backup came back")
back, why = until(20, lambda: online("late")), state("late").get("why", "")
verdict(back or re.search(r"\bjoin\b", why), "the later machine is back" if back else f"the later machine stays offline, and says only: {why}")
