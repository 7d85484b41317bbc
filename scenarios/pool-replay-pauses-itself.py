"""A stopped `replay --pool` is run again with another --timeout, and its link drops for a few seconds in the middle. The same command is run once
more, and should end with MATCH. With --control the link holds."""
import contextlib
import re
import signal
import socket
import subprocess
import threading
import time

from harness.accounts import analyst
from harness.jobs import integer_job
from harness.machines import agent, volunteers
from harness.network import address, relay
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, TIDEPOOL, WORK, need, stop, verdict

cut = threading.Event()


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    """One way of a link with 0.1 s of lag, which can be cut."""
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            time.sleep(0.1)
            if cut.is_set():
                break
            sink.sendall(piece)
    for side in (source, sink):
        with contextlib.suppress(OSError):
            side.shutdown(socket.SHUT_RDWR)


def replay(limit: str) -> subprocess.Popen[str]:
    return subprocess.Popen([TIDEPOOL, "replay", "a.zip", "--pool", "--timeout", limit], env=ENV | far.setting, cwd=WORK, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def end(child: subprocess.Popen[str], seconds: float) -> str:
    try:
        return child.communicate(timeout=seconds)[0]
    except subprocess.TimeoutExpired:
        child.send_signal(signal.SIGINT)
        return child.communicate()[0]


new_pool(["c1"])
volunteers(3)
analyst.must("export", analyst.must("submit", integer_job("a"), "--wait")["job"], "-o", "a.zip")
relay("link", "g1", pump)
far = analyst.through("far", [address("link")])
for i in range(3):  # stands for a long replay
    stop(f"a{i}")
job = need(re.search(r"submitted job (\w+)", end(replay("1h"), 8)), "the replay was not submitted")[1]
second = replay("2h")
if not CONTROL:
    deadline = time.monotonic() + 8
    while analyst.call("status", job)["state"] != "paused" and time.monotonic() < deadline:
        pass
    cut.set()
print("second:", end(second, 8).strip())
cut.clear()
for i in range(3):
    agent(f"a{i}", "--slots", 1)
said = end(third := replay("2h"), 40)
print("third:", said.strip()[-400:])
verdict(third.returncode == 0, f"after the same command has run again, the job is {analyst.call('status', job)['state']}; nobody asked to pause it")
