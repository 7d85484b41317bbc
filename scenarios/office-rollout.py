"""An office rolls the agent out, as docs/offices.md says, and one of its machines still has 0.7.0's. Its administrator changes their terms.
Those must reach each machine within a minute, hold through a new leader, a restart with no pool and a restore, and reach the old agent once it has updated itself."""
import functools
import http.server
import platform
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.accounts import Account, operator
from harness.machines import TERMS, agent, invite, join
from harness.nodes import THREE, data, new_pool, start
from harness.script import POOL, REPOSITORY, WORK, Json, kill, need, spawn, stop, until, verdict
from harness.status import agent_status, all_up, leader, online

RELEASE_0_7_0, AGENT = "d2868550", "github.com/tidepool-compute/tidepool/internal/agent"
DESKS, SERVED = ["desk1", "desk2"], WORK / "served"
office = Account("county-hall")


def go(source: Path, *args: object) -> str:
    return subprocess.check_output(["go", "-C", str(source), *map(str, args)], text=True).strip()


def build(source: Path, command: str, version: str, program: Path) -> None:
    """Builds as a release is built, but for the scenario's own server and key."""
    channel = f"-X {AGENT}/update.source=http://127.0.0.1:{server.server_port} -X {AGENT}/update.keys={key} -X {AGENT}/update.interval=1s"
    go(source, "build", "-buildvcs=false", f"-ldflags=-s -w -X {AGENT}.version={version} {channel}", "-o", program, "./cmd/" + command)


def machines() -> list[Json]:
    return list(office.insist("office", "machines")["machines"])


def expect(what: str, *wanted: tuple[str, str, str]) -> float:
    """Waits until the list has each machine's state, its terms, and the start of why it rests."""
    def holds() -> bool:
        listed = machines()
        return len(listed) == len(wanted) and all(
            (m["state"], m.get("terms", "")) == (state, terms) and m.get("why", "").startswith(why) for m, (state, terms, why) in zip(listed, wanted))
    began = time.monotonic()
    if not until(60, holds):
        verdict(False, f"{what}: {machines()}")
    return time.monotonic() - began


(WORK / "0.7.0").mkdir()
subprocess.run(f"git -C '{REPOSITORY}' archive {RELEASE_0_7_0} | tar -x", shell=True, cwd=WORK / "0.7.0", check=True)
SERVED.mkdir()
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(http.server.SimpleHTTPRequestHandler, directory=SERVED))
http.server.SimpleHTTPRequestHandler.log_message = lambda *_: None  # type: ignore[method-assign]
threading.Thread(target=server.serve_forever, daemon=True).start()
key = go(REPOSITORY, "run", "./packaging/sign", "new-key", WORK / "release.key")
newer = WORK / "v0.8.0" / ("linux_" + {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()])
with ThreadPoolExecutor() as builders:
    list(builders.map(build, [WORK / "0.7.0", REPOSITORY], ["tidepool", "tidepool-agent"], ["v0.7.0", "v0.8.0"], [WORK / "tidepool-0.7.0", newer]))

new_pool()
invitation = invite("County Hall", "--uses", 3)
(WORK / "old").mkdir(mode=0o700)
(WORK / "old/settings.toml").write_text(TERMS.replace("no_updates = true", "no_updates = false"))
spawn("old", WORK / "tidepool-0.7.0", "join", invitation, "--foreground", "--dir", WORK / "old")
need(until(60, lambda: online("old")), "the agent of 0.7.0 did not join")
operator.must("account", "add", office.name, "--role", "office", "--owner", "county hall", "-o", office.config)
office.must("office", "set", "--cores", 1, "--rate", "1Gbit/s")
for desk in DESKS:
    join(desk, invitation)
join("home", invite("a volunteer"))
OLD, AVAILABLE = ("available", "unknown", ""), ("available", "kept", "")
expect("the rollout", OLD, AVAILABLE, AVAILABLE)

office.must("agent", "set", "--dir", WORK / "desk1", "--cores", 8)
office.must("agent", "pause", "--dir", WORK / "desk2", "--for", "1h")
expect("a user's pause", OLD, AVAILABLE, ("resting", "kept", "paused until"))
if not until(60, lambda: agent_status("desk1").get("office_terms")) or [m["slots"] for m in machines()] != [1, 1, 0]:
    verdict(False, f"a user loosened the office's terms: {machines()}")

in_three_days = time.strftime("%a", time.localtime(time.time() + 3 * 24 * 3600))
office.must("office", "set", "--hours", in_three_days + " 9-17")
OUTSIDE = ("resting", "kept", "by its office's terms, outside the hours")
changed_in = expect("a change of terms", OLD, OUTSIDE, OUTSIDE)
if not online("home"):
    verdict(False, f"the office's terms stopped another owner's machine: {agent_status('home')}")

go(REPOSITORY, "run", "./packaging/sign", "release", newer.parent, SERVED, "--percent", 100, "--key", WORK / "release.key")
expect("the update from 0.7.0", OUTSIDE, OUTSIDE, OUTSIDE)

kill(former := leader())
expect("a new leader", OUTSIDE, OUTSIDE, OUTSIDE)
start(former)
need(all_up(3), "the pool did not become whole again")

operator.must("backup", "pool.backup")
office.insist("office", "pause")
expect("a pause", *[("resting", "kept", "by its office's terms, paused")] * 3)
kill("desk1", "desk2")
stop(*THREE)
(WORK / "desk1/status.json").unlink()
agent("desk1")
if (alone := until(60, lambda: (now := agent_status("desk1")).get("program") and now)).get("slots") != 0 or "office_terms" not in alone:
    verdict(False, f"an agent that restarted with no pool forgot its office's terms: {alone}")

for name in THREE:
    shutil.rmtree(data(name))
operator.restore("pool.backup", "--config", POOL / "c1", "--data", data("c1"))
start(*THREE)
operator.must("recover", "--config", POOL / "c1")
need(all_up(3), "the restored pool did not start")
if (answer := office.request("GET", "/office/terms"))[0] != 401:
    verdict(False, f"the office's token outlasted a restore: {answer}")
operator.insist("account", "reissue", POOL)
STILL_PAUSED, OFFLINE = ("resting", "kept", "by its office's terms from before a restore, paused"), ("offline", "", "")
expect("a restore from before the pause", STILL_PAUSED, STILL_PAUSED, OFFLINE)
office.must("office", "resume")
expect("the office's word after a restore", OUTSIDE, OUTSIDE, OFFLINE)
verdict(True, f"a change of terms reached every machine in {changed_in:.1f} s")
