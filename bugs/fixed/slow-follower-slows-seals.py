#!/usr/bin/env python3
"""Each sync of one follower takes a second. Small jobs must take no more than 0.25 s longer than before, on average.
The control leaves the follower alone. Needs strace.
Usage: slow-follower-slows-seals.py BINARIES_FOLDER [--control]"""
import atexit, base64, json, os, shutil, signal, struct, subprocess, sys, tempfile, time
from pathlib import Path

CONTROL = "--control" in sys.argv
BIN = Path(next(a for a in sys.argv[1:] if not a.startswith("--"))).resolve()
TIDEPOOL = str(BIN / "tidepool")
WORK = Path(tempfile.mkdtemp(prefix="case-"))
POOL = WORK / "pool"
ENV = os.environ | {"XDG_CACHE_HOME": str(WORK / "cache")}
CHILDREN, MOUNTS = [], []


@atexit.register
def clean_up():
    for child in reversed(CHILDREN):
        if child.poll() is None:
            child.send_signal(signal.SIGCONT)
            child.terminate()
    for child in reversed(CHILDREN):
        try:
            child.wait(8)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
    for mount in MOUNTS:
        subprocess.run(["umount", "-l", mount])
    shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(ok, text):
    print(("PASS: " if ok else "FAIL: ") + " ".join(text.split()), flush=True)
    sys.exit(0 if ok else 1)


def need(ok, text):
    if not ok:
        print("SETUP: " + text, flush=True)
        sys.exit(2)
    return ok


def call(*args, who="analyst", program=TIDEPOOL, timeout=60):
    """Runs one command, and returns its JSON, with its exit code as "exit"."""
    env = ENV | {"TIDEPOOL_CONFIG": str(POOL / f"{who}.toml")}
    try:
        done = subprocess.run([program, *map(str, args), "--json"], env=env, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return {"error": f"no answer in {timeout} s", "exit": -1}
    try:
        return json.loads(done.stdout) | {"exit": done.returncode, "stderr": done.stderr}
    except ValueError:
        return {"error": done.stderr[-400:], "exit": done.returncode or -1, "stderr": done.stderr}


def spawn(argv, log):
    with open(WORK / log, "a") as out:
        CHILDREN.append(subprocess.Popen([str(a) for a in argv], env=ENV, stdout=out, stderr=out, start_new_session=True))
    return CHILDREN[-1]


def until(seconds, probe):
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return found


NODES = {}


def up(*flags, disk_mib=0, program=TIDEPOOL):
    """Starts a pool. With disk_mib, each of its three coordinators has a tmpfs of that size."""
    for name in ("c1", "c2", "c3") if disk_mib else ():
        (POOL / name).mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_mib}m", "none", POOL / name], check=True)
        MOUNTS.append(POOL / name)
    child = spawn([program, "up", "--dir", POOL, *flags], "up.log")
    need(until(60, (POOL / "pool.json").exists), "the pool did not start: " + (WORK / "up.log").read_text())
    NODES.update({n["name"]: n for n in json.loads((POOL / "pool.json").read_text())["nodes"]})
    return child


def coordinators():
    return {c["name"]: c for c in call("pool", "status", who="operator").get("coordinators", [])}


def leader_first():
    def order():
        known = coordinators()
        return any(c["role"] == "leader" for c in known.values()) and sorted(known, key=lambda n: known[n]["role"] != "leader")
    return need(until(30, order), "the pool has no leader")


# A kernel that counts down from SSSSSSSS, then writes NNNN random bytes to /out/v.
KERNEL = base64.b64decode("AGFzbQEAAAABHwRgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gAAACagMWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQpyYW5kb21fZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQlwYXRoX29wZW4AARZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGZkX3dyaXRlAAIDAgEDBQQBAKwCBxMCBm1lbW9yeQIABl9zdGFydAADCmYBZAECfkEAKQMAIQADQCABQq3+1eTUhf2o2AB+IAB8IQEgAEIBfSIAQgBVDQALQcAAIAE3AwBBgAJBDCgCABAAGkEEQQBBEEEBQQlCwABCAEEAQSAQARpBICgCAEEIQQFBJBACGgsLFwEAQQALEVNTU1NTU1NTAAEAAE5OTk52")


def job(name, shards, seconds=0.0, values=2, input_bytes=0):
    """Writes a job whose shards take about that many seconds, and return that many 8-byte values."""
    kernel = KERNEL.replace(b"SSSSSSSS", struct.pack("<q", int(seconds * 1e9))).replace(b"NNNN", struct.pack("<i", 8 * values))
    (WORK / f"{name}.wasm").write_bytes(kernel)
    text = f'kernel = "{name}.wasm"\nseed = "{name}"\nshards = {shards}\n[limits]\nmemory = "64MiB"\n'
    if input_bytes:
        (WORK / f"{name}.bin").write_bytes(os.urandom(input_bytes))
        text += f'[inputs]\n"data" = "{name}.bin"\n'
    (WORK / f"{name}.toml").write_text(text + f'[outputs.v]\ntype = "i64"\nlength = {values}\nreduce = "max"\n')
    return WORK / f"{name}.toml"


def mean_seconds(name, count=12):
    began = time.monotonic()
    for i in range(count):
        need(call("submit", job(f"{name}{i}", 4), "--wait").get("state") == "sealed", "a job was not sealed")
    return (time.monotonic() - began) / count


up("--agents", 3)
follower = leader_first()[-1]
mean_seconds("warm", 3)
before = mean_seconds("before")
if not CONTROL:
    tracer = spawn(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=1000000",
                    "-p", NODES[follower]["pid"]], "strace.log")
    time.sleep(2)
    need(tracer.poll() is None, "strace did not start: " + (WORK / "strace.log").read_text())
mean_seconds("first", 1)
after = mean_seconds("after")
verdict(after < before + 0.25, f"a small job took {before:.2f} s, and beside the slow follower {after:.2f} s")
