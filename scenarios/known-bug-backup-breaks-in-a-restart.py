"""Both followers are restarted, one at a time, during a slow backup of a pool that is running a job. The backup must succeed.
In the control nobody restarts."""
import contextlib
import socket
import threading
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job, submit
from harness.machines import start_fleet
from harness.network import address, relay
from harness.nodes import THREE, new_pool, start
from harness.script import CONTROL, ENV, TIDEPOOL, log_of, need, spawn, stop, until, verdict
from harness.status import all_up, leader

fast = threading.Event()


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    with contextlib.suppress(OSError):
        while piece := source.recv(16384):
            sink.sendall(piece)
            fast.wait(len(piece) / 400_000)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


new_pool()
relay("link", "g1", pump)
analyst.insist("job", "pause", submit(integer_job("large", input_bytes=40 << 20)))
start_fleet("fleet", 'agents = 4\nshard_time = "20ms"\nslots = [1]\n')
job = submit(integer_job("job", values=12_000, shards=900))
need(until(60, lambda: analyst.call("status", job).get("accepted", 0) > 150), "the job did not get going")
ENV.update(operator.through("slow", [address("link")]).setting)
backup = spawn("backup", TIDEPOOL, "backup", "pool.backup")
time.sleep(3)
for name in [] if CONTROL else sorted(set(THREE) - {leader()}):
    stop(name)
    start(name)
    need(all_up(3), f"{name} did not come back")
analyst.must("wait", job)
time.sleep(3)
fast.set()
verdict(backup.wait() == 0, f"the backup exits with {backup.returncode}: {log_of('backup')[-300:]}")
