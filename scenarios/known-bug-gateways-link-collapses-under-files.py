"""A gateway stands at another site than the coordinators, and its link to them carries a steady 20 Mbit/s. A job keeps 120 files of 1 MiB,
which that link carries in 50 s. The volunteers deliver them faster than that. No link breaks, and no node fails. The link is full
all the time, but after ten minutes it has carried twelve times the job's size, and an eighth of the job is done:
the files are shipped all at once, each shipment is cut off for being slow, and all are sent again. `status` blames the routes, which are sound.
The link must share itself equally among its connections, as a router with fair queueing does. Through one plain queue some shipments outrun the others,
and the job ends, with twice the time and the bytes.

Promise: docs/guarantees.md: "After the last fault, every node gets back to work and every job ends, with no operator".
No document asks for any speed of a gateway's link.

In the control the same link carries as many files, in 20 jobs that run in turn. --sums has a map that is added up in place of kept files, and --long waits ten minutes."""
import contextlib
import socket
import sys
import threading
import time

from harness.accounts import analyst
from harness.jobs import countdown_kernel, submit
from harness.machines import volunteers
from harness.network import address, relay
from harness.nodes import THREE, boot, init, list_coordinators
from harness.script import CONTROL, WORK, need, until, verdict
from harness.status import brief, workers

JOBS, FILES, SIZE, RATE = 20 if CONTROL else 1, 120, 1 << 20, 2_500_000
link, due, carried = threading.Lock(), 0.0, 0


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    """The connections take turns."""
    global due, carried
    with contextlib.suppress(OSError):
        while piece := source.recv(16384):
            if outward:
                with link:
                    carried += len(piece)
                    due = own = max(due, time.monotonic() - 0.1) + len(piece) / RATE
                time.sleep(max(0, own - time.monotonic()))
            sink.sendall(piece)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


init()
for name in THREE:
    relay("to-" + name, name, pump, buffer_bytes=65536)
list_coordinators("g1", {name: address("to-" + name) for name in THREE})
boot()
volunteers(4)
need(until(60, lambda: sum(w["connected"] for w in workers().values()) == 4), "the machines did not join")

output = f'type = "i64"\nlength = {SIZE // 8}\nreduce = "max"' if "--sums" in sys.argv else 'reduce = "files"'
(WORK / "maps.wasm").write_bytes(countdown_kernel(1, SIZE // 8))
began = time.monotonic()
for seed in range(JOBS):
    (WORK / "maps.toml").write_text(f'kernel = "maps.wasm"\nseed = {seed}\nshards = {FILES // JOBS}\nlimits.memory = "64MiB"\n[outputs.v]\n{output}\n')
    job = submit(WORK / "maps.toml")
    if (state := analyst.wait(job, 600 if "--long" in sys.argv else 160)["state"]) != "sealed":
        break
verdict(state == "sealed", f"in {time.monotonic() - began:.0f} s the link carried {carried >> 20} MiB for {FILES * SIZE >> 20} MiB of outputs: {brief(job)}")
