#!/usr/bin/env python3
"""The coordinators have disks of 256 MiB. A script submits 16 jobs with 16 MB of concat outputs each, and declares none of that.
Some must be sealed, no disk may count as full, and another analyst's job must end.
Each time that the sealed ones are deleted, more must be sealed, until all are. With --small the values are of 32 kB, and with --large of 16 MB.
The control declares the rows, so that those which do not fit are refused. Needs unshare.
Usage: accepted-jobs-lack-room.py BINARIES_FOLDER [--small | --large] [--control]"""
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


def problems():
    doctor = call("doctor", who="operator")
    return [f["message"] for f in doctor["findings"] if f["severity"] != "ok"] if "findings" in doctor else [doctor.get("error")]


def free_mib(name):
    return shutil.disk_usage(POOL / name).free / 2**20


# A kernel that counts down from SSSSSSSS, then writes NNNN random bytes to /out/v.
KERNEL = base64.b64decode("AGFzbQEAAAABHwRgAn9/AX9gCX9/f39/fn5/fwF/YAR/f39/AX9gAAACagMWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQpyYW5kb21fZ2V0AAAWd2FzaV9zbmFwc2hvdF9wcmV2aWV3MQlwYXRoX29wZW4AARZ3YXNpX3NuYXBzaG90X3ByZXZpZXcxCGZkX3dyaXRlAAIDAgEDBQQBAKwCBxMCBm1lbW9yeQIABl9zdGFydAADCmYBZAECfkEAKQMAIQADQCABQq3+1eTUhf2o2AB+IAB8IQEgAEIBfSIAQgBVDQALQcAAIAE3AwBBgAJBDCgCABAAGkEEQQBBEEEBQQlCwABCAEEAQSAQARpBICgCAEEIQQFBJBACGgsLFwEAQQALEVNTU1NTU1NTAAEAAE5OTk52")


def api(method, path, body=None, token=None):
    """The HTTP API, on this pool's own loopback gateway."""
    config = (POOL / "analyst.toml").read_text()
    link = http.client.HTTPSConnection(re.search(r"127\.0\.0\.1:\d+", config)[0], context=ssl._create_unverified_context(), timeout=30)
    link.request(method, "/api/v1" + path, body, {"Authorization": "Bearer " + (token or re.search(r"token *= *['\"]([^'\"]+)", config)[1])})
    return json.loads(link.getresponse().read() or "{}")


def submit(shards, rows, token=None):
    kernel = KERNEL.replace(b"SSSSSSSS", struct.pack("<q", 1)).replace(b"NNNN", struct.pack("<i", 8 * rows))
    name = hashlib.sha256(kernel).hexdigest()
    api("PUT", "/blobs/" + name, kernel, token)
    return api("POST", "/jobs" + (f"?concat_bytes={8 * rows}" if CONTROL else ""), json.dumps({
        "kernel": name, "seed": os.urandom(8).hex(), "shards": shards, "limits": {"memory": "64MiB"},
        "outputs": {"v": {"type": "i64", "length": 1, "reduce": "concat"}}}), token)


def wait_until_still(jobs):
    """Returns the jobs once all have ended, or none has moved for 10 s and one has ended, or none has moved for 90 s."""
    global least_free
    last, moved = None, time.monotonic()
    while True:
        least_free = min(least_free, *map(free_mib, ("c1", "c2", "c3")))
        states = [api("GET", "/jobs/" + j) for j in jobs]
        if (now := [(s.get("state"), s.get("accepted")) for s in states]) != last:
            last, moved = now, time.monotonic()
        ended = [s.get("state") == "sealed" for s in states]
        if all(ended) or time.monotonic() - moved > (10 if any(ended) else 90):
            return states
        time.sleep(0.2)


up("--agents", 3, disk_mib=256)
other = need(call("account", "add", "other", who="operator").get("token"), "no second analyst")
shards = 500 if "--small" in sys.argv else 1 if "--large" in sys.argv else 40
answers = [submit(shards, 2_000_000 // shards) for _ in range(16)]
left, least_free = need([a["job"] for a in answers if "job" in a], f"no job was accepted: {answers[0]}"), 256
accepted, rounds = len(left), []
while left:
    states = wait_until_still(left)
    sealed = [s["job"] for s in states if s.get("state") == "sealed"]
    reasons = {s.get("waiting") for s in states if s.get("state") != "sealed"}
    rounds.append(len(sealed))
    print("accepted:", [s.get("accepted") for s in states], flush=True)
    if not sealed or least_free < 16:
        verdict(False, f"{rounds} were sealed, and {least_free:.0f} MiB were free; the rest have accepted {[s.get('accepted') for s in states]}, and say {reasons}; doctor: {problems()}")
    small = submit(3, 10, other)
    if "job" not in small or not until(20, lambda: api("GET", "/jobs/" + small["job"], token=other).get("state") == "sealed"):
        verdict(False, f"another analyst's small job did not end: {small.get('error') or api('GET', '/jobs/' + small['job'], token=other).get('waiting')}")
    for j in sealed:
        call("job", "delete", j)
        left.remove(j)
verdict(True, f"{accepted} jobs were accepted, and sealed in rounds of {rounds}; at least {least_free:.0f} MiB were free")
