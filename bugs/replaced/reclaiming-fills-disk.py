#!/usr/bin/env python3
"""Twelve paused jobs have their values side by side in the stores, on disks of 320 MiB. Another program leaves each disk 1 MiB, and writes no more.
The analyst makes room by deleting every fourth job. Giving their disk back must not use up the ballast or stop the log, so
100 s later `job cancel` must still work. In the control no job is deleted. Needs unshare.
Usage: reclaiming-fills-disk.py BINARIES_FOLDER [--control]"""
import atexit, base64, hashlib, http.client, json, os, re, shutil, signal, ssl, struct, subprocess, sys, tempfile, time
from pathlib import Path

CONTROL = "--control" in sys.argv
BIN = Path(next(a for a in sys.argv[1:] if not a.startswith("--"))).resolve()
TIDEPOOL = str(BIN / "tidepool")
if "--inside" not in sys.argv:  # the small disks are mounted in a private namespace
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--inside"])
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


def kill(*names):
    for name in names:
        os.kill(NODES[name]["pid"], signal.SIGKILL)
    time.sleep(1)


def start(name):
    NODES[name]["pid"] = spawn(NODES[name]["argv"], f"pool/logs/{name}.log").pid


def coordinators():
    return {c["name"]: c for c in call("pool", "status", who="operator").get("coordinators", [])}


def leader_first():
    def order():
        known = coordinators()
        return any(c["role"] == "leader" for c in known.values()) and sorted(known, key=lambda n: known[n]["role"] != "leader")
    return need(until(30, order), "the pool has no leader")


def problems():
    doctor = call("doctor", who="operator")
    return [f["message"] for f in doctor["findings"] if f["severity"] != "ok"] if "findings" in doctor else [doctor.get("error")]


def free_mib(name):
    return shutil.disk_usage(POOL / name).free / 2**20


def fill(name, leave_mib):
    """Another program's file takes all but so much of a coordinator's disk."""
    with open(POOL / name / "other-files", "ab") as file:
        size = shutil.disk_usage(POOL / name).free - int(leave_mib * 2**20)
        if size > 0:
            os.posix_fallocate(file.fileno(), file.tell(), size)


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


def api(method, path, body):
    """The HTTP API, on this pool's own loopback gateway."""
    config = (POOL / "analyst.toml").read_text()
    link = http.client.HTTPSConnection(re.search(r"127\.0\.0\.1:\d+", config)[0], context=ssl._create_unverified_context(), timeout=30)
    link.request(method, "/api/v1" + path, body, {"Authorization": "Bearer " + re.search(r"token *= *['\"]([^'\"]+)", config)[1]})
    return json.loads(link.getresponse().read() or "{}")


def paused_jobs(count):
    """Runs so many jobs side by side, and pauses each once it has about 8 MiB of small values, which the log carries to the store."""
    kernel = job("values", 1, seconds=0.002, values=3_800).with_suffix(".wasm").read_bytes()
    name = hashlib.sha256(kernel).hexdigest()
    api("PUT", "/blobs/" + name, kernel)
    jobs = [need(api("POST", "/jobs", json.dumps({
        "kernel": name, "seed": os.urandom(8).hex(), "shards": 300, "max_block": 1, "abreast": True, "limits": {"memory": "64MiB"},
        "outputs": {"v": {"type": "i64", "length": 3_800, "reduce": "max"}}})).get("job"), "a job was refused") for _ in range(count)]
    running, deadline = set(jobs), time.monotonic() + 110
    while running and time.monotonic() < deadline:
        time.sleep(0.1)
        for j in list(running):
            if api("GET", "/jobs/" + j, None).get("accepted", 0) >= 130:
                api("PATCH", "/jobs/" + j, '{"paused": true}')
                running.remove(j)
    need(not running, "the jobs did not get going")
    return jobs


up("--agents", 3, disk_mib=320)
names = leader_first()
jobs = paused_jobs(12)
time.sleep(20)


def ballast():
    return [len(list((POOL / n).glob("ballast/*"))) for n in names]


print("blob files, in MiB:", [p.stat().st_size >> 20 for p in (POOL / names[0]).glob("store-*/*.blob")])
for name in names:
    fill(name, 1)
for j in () if CONTROL else jobs[::4]:
    need(call("job", "cancel", j)["exit"] in (0, 1) and call("job", "delete", j)["exit"] == 0, "a job could not be deleted")
least_ballast, least_free = ballast(), 1
print("ballast files just after the deletions:", least_ballast)
for second in range(1000):
    time.sleep(0.1)
    least_ballast, least_free = list(map(min, least_ballast, ballast())), min(least_free, *map(free_mib, names))
cancelled = until(20, lambda: call("job", "cancel", jobs[1], timeout=15) and call("status", jobs[1]).get("state") == "cancelled")
verdict(cancelled and min(least_ballast) > 0, f"of 16 ballast files the disks kept {least_ballast}; the least free was {least_free:.1f} MiB, and now "
        f"{[round(free_mib(n), 1) for n in names]}; `job cancel` {'works' if cancelled else 'fails'}; doctor: {problems()}")
