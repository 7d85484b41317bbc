"""Thirty machines in one office share a link that sends a steady 100 KB a second. A job keeps 40 files of 150 KB, which that link
carries in a minute. No link breaks, and no node fails. The link is full all the time, but the job does not end: the pool
throws away each upload before its first piece has come, has the block run again, and asks again. `status` gives no reason.
It takes any link that leaves each sending machine under 8.7 KB a second, as 10 Mbit/s does with 150 machines.

Promise: docs/guarantees.md: "After the last fault, every node gets back to work and every job ends, with no operator".
docs/bulk-data.md has a block run "once more" if its agent is too slow, and not for ever.

In the control only four machines share the same link, for the same job. --sums has a map that is added up in place of kept files, and --long waits ten minutes."""
import contextlib
import socket
import sys
import threading
import time

from harness.accounts import analyst, operator
from harness.jobs import countdown_kernel, submit
from harness.machines import agent
from harness.network import address, relay
from harness.nodes import new_pool
from harness.script import CONTROL, WORK, need, until, verdict
from harness.status import brief, workers

MACHINES, FILES, SIZE, RATE = 4 if CONTROL else 30, 40, 150_000, 100_000
link, due, carried = threading.Lock(), 0.0, 0


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    """The connections take turns, a packet at a time."""
    global due, carried
    with contextlib.suppress(OSError):
        while piece := source.recv(1460 if outward else 65536):
            if outward:
                with link:
                    carried += len(piece)
                    due = own = max(due, time.monotonic() - 0.1) + len(piece) / RATE
                time.sleep(max(0, own - time.monotonic()))
            sink.sendall(piece)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


new_pool()
relay("office", "g1", pump, buffer_bytes=65536)
in_office = operator.through("in-office", [address("office")])
for i in range(MACHINES):
    agent(f"a{i}", "--invitation", in_office.insist("invite", "create", f"owner{i}")["invitation"], "--slots", 1)
need(until(90, lambda: sum(w["connected"] for w in workers().values()) == MACHINES), "the machines did not join")

output = f'type = "i64"\nlength = {SIZE // 8}\nreduce = "max"' if "--sums" in sys.argv else 'reduce = "files"'
(WORK / "maps.wasm").write_bytes(countdown_kernel(1, SIZE // 8))
(WORK / "maps.toml").write_text(f'kernel = "maps.wasm"\nseed = 1\nshards = {FILES}\nlimits.memory = "64MiB"\n[outputs.v]\n{output}\n')
before, job, began = carried, submit(WORK / "maps.toml"), time.monotonic()
state = analyst.wait(job, 600 if "--long" in sys.argv else 160)["state"]
verdict(state == "sealed", f"in {time.monotonic() - began:.0f} s the link carried {(carried - before) / 1e6:.1f} MB for {FILES * SIZE / 1e6} MB of outputs: {brief(job)}")
