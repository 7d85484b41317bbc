#!/usr/bin/env python3
"""The coordinators have disks of 256 MiB, and the volunteers are away. One analyst queues a sweep, and then ever smaller jobs, until even a tiny one is refused.
Another's job must still be accepted. Once the volunteers are back, the sweep must advance evenly, and all jobs must end with no operator.
In the control the first analyst stops after three jobs of each size. Needs unshare.
Usage: queued-jobs-book-the-disk.py BINARIES_FOLDER [--control]"""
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


def submit(shards, values, token=None, abreast=False):
    kernel = KERNEL.replace(b"SSSSSSSS", struct.pack("<q", 1)).replace(b"NNNN", struct.pack("<i", 8 * values))
    name = hashlib.sha256(kernel).hexdigest()
    api("PUT", "/blobs/" + name, kernel, token)
    return api("POST", "/jobs", json.dumps({
        "kernel": name, "seed": os.urandom(8).hex(), "shards": shards, "abreast": abreast, "limits": {"memory": "64MiB"},
        "outputs": {"v": {"type": "i64", "length": values, "reduce": "max"}}}), token)


def queue(shards, **options):
    jobs = []
    while not (CONTROL and len(jobs) == 3) and "job" in (answer := submit(shards, 4000, **options)):
        jobs.append(answer["job"])
    return jobs


up("--agents", 3, disk_mib=256)
other = need(call("account", "add", "other", who="operator").get("token"), "no second analyst")
agents = [n["data"] for n in NODES.values() if n["role"] == "agent"]
for agent in agents:
    call("agent", "pause", "--dir", agent)
sweep = need(queue(256, abreast=True), "no job was accepted")
jobs = sweep + queue(16) + queue(1)
small = submit(50, 4000, other)
if "job" not in small:
    verdict(False, f"beside {len(jobs)} queued jobs, and with {free_mib('c1'):.0f} MiB free, another analyst gets: {small.get('error')}")
for agent in agents:
    call("agent", "resume", "--dir", agent)
last, moved, slowest = None, time.monotonic(), None
while time.monotonic() - moved < 90:
    states = [api("GET", "/jobs/" + j) for j in jobs] + [api("GET", "/jobs/" + small["job"], token=other)]
    if (now := [s.get("accepted", 0) for s in states]) != last:
        last, moved = now, time.monotonic()
    if slowest is None and max(now[:len(sweep)]) >= 128:
        slowest = min(now[:len(sweep)])
    if not (left := [s for s in states if s.get("state") != "sealed"]):
        break
    time.sleep(0.3)
verdict(not left and slowest >= 32, f"{len(left)} of {len(states)} jobs have not ended {[(s.get('accepted'), s.get('waiting')) for s in left[:3]]}, with {free_mib('c1'):.0f} MiB free; "
        f"when the first of {len(sweep)} variants had 128 shards, the last had {slowest}; doctor: {problems()}")
