#!/usr/bin/env python3
"""The coordinators have disks of 256 MiB, and nothing else writes to them. While the volunteers are away, 16 jobs are submitted whose shards write
16 MB in all to a concat output. They are submitted as a script does, which says nothing of that size. Each must be refused, or end with no operator, and
some must be sealed. Needs unshare.
Usage: accepted-jobs-lack-room.py BINARIES_FOLDER [--shards=N]"""
import atexit, base64, hashlib, http.client, json, os, re, shutil, signal, ssl, struct, subprocess, sys, tempfile, time
from pathlib import Path

SHARDS = int(next((a[9:] for a in sys.argv if a.startswith("--shards=")), 500))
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


def api(method, path, body):
    config = (POOL / "analyst.toml").read_text()
    link = http.client.HTTPSConnection(re.search(r"127\.0\.0\.1:\d+", config)[0], context=ssl._create_unverified_context(), timeout=30)
    link.request(method, "/api/v1" + path, body, {"Authorization": "Bearer " + re.search(r"token *= *['\"]([^'\"]+)", config)[1]})
    return json.loads(link.getresponse().read() or "{}")


def states():
    return [api("GET", "/jobs/" + j, None) for j in accepted]


def unfinished():
    return [s for s in states() if s.get("state") not in ("sealed", "failed")]


up("--agents", 3, disk_mib=256)
agents = [n for n in NODES.values() if n["role"] == "agent"]
for agent in agents:
    call("agent", "pause", "--dir", agent["data"])
kernel = KERNEL.replace(b"SSSSSSSS", struct.pack("<q", 2_000_000)).replace(b"NNNN", struct.pack("<i", 16_000_000 // SHARDS // 8 * 8))
name = hashlib.sha256(kernel).hexdigest()
api("PUT", "/blobs/" + name, kernel)
answers = [api("POST", "/jobs", json.dumps({
    "kernel": name, "seed": i, "shards": SHARDS, "abreast": True, "limits": {"memory": "64MiB"},
    "outputs": {"v": {"type": "i64", "length": 1, "reduce": "concat"}}})) for i in range(16)]
accepted = need([a["job"] for a in answers if "job" in a], f"no job was accepted: {answers[0]}")
for agent in agents:
    call("agent", "resume", "--dir", agent["data"])
deadline, moved, last = time.monotonic() + 200, time.monotonic(), None
while (left := unfinished()) and time.monotonic() < min(deadline, moved + 30):
    if (now := sum(s.get("accepted", 0) for s in left)) != last:
        moved, last = time.monotonic(), now
    time.sleep(1)
sealed, failed = ([s for s in states() if s.get("state") == state] for state in ("sealed", "failed"))
print("failures:", [(s["accepted"], s.get("work_kept", False)) for s in failed], [s["failure"] for s in failed[:1]])
print("MiB in c1:", {p.name[:7]: sum(f.stat().st_blocks for f in p.rglob("*")) >> 11 for p in (POOL / "c1").iterdir() if p.is_dir()})
print("free MiB:", [round(free_mib(n)) for n in ("c1", "c2", "c3")], "doctor:", problems())
verdict(sealed and not left, f"of {len(accepted)} accepted jobs {len(sealed)} are sealed, {len(failed)} have failed, and {len(left)} have not ended" +
        (f": {set(s.get('waiting') for s in left)}" if left else ""))
