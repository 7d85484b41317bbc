"""For 40 s a gateway's address accepts connections and says nothing. Then new connections work, so `wait` must recover,
even if its config has no `coordinator_pin`. In the control the config has its pin."""
import contextlib
import re
import socket
import threading
import time

from harness.accounts import analyst
from harness.jobs import integer_job, submit
from harness.network import address, relay
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, TIDEPOOL, log_of, spawn, until, verdict

silent, kept_open = threading.Event(), list[socket.socket]()


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    kept_open.append(source)
    with contextlib.suppress(OSError):
        while (piece := source.recv(65536)) and not silent.is_set():
            sink.sendall(piece)


new_pool(["c1"])
relay("link", "g1", pump)
who = analyst.through("via", [address("link")])
if not CONTROL:
    who.config.write_text(re.sub(r"(?m)^coordinator_pin.*\n", "", who.config.read_text()))
job = submit(integer_job("job"))
ENV.update(who.setting)
wait = spawn("wait", TIDEPOOL, "wait", job)
time.sleep(2)
silent.set()
time.sleep(40)
silent.clear()
time.sleep(30)
analyst.must("job", "cancel", job)
ended = until(40, lambda: wait.poll() is not None)
verdict(ended, f"wait ended: {ended}; a new command: {who.call('status', job).get('state')}; {log_of('wait')[-200:]}")
