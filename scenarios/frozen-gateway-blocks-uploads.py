"""Uploads that were under way through a gateway that hangs keep their analyst from uploading through any other.

One analyst runs eight `submit`s with large inputs, each at 3 MB/s. The first of two gateways freezes (SIGSTOP).
The commands should go on through the second after 30 s. --control kills the gateway instead.
It needs `unshare -rmn` and `ip`."""
import hashlib
import random
import signal
import socket
import threading
import time

from harness.accounts import analyst
from harness.jobs import WIDE
from harness.network import address, relay
from harness.nodes import new_pool
from harness.script import CONTROL, RUNNING, WORK, Json, isolate, kill, verdict

isolate()

NAMES = "abcdefgh"
passed = [0]


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    try:
        while piece := source.recv(1 << 16):
            sink.sendall(piece)
            if outward:
                passed[0] += len(piece)
                time.sleep(len(piece) / 3e6)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


new_pool(gateways=["g1", "g2"])
relay("link", "g1", pump)
slow = analyst.through("slow", [address("link"), address("g2")])
(WORK / "k.wasm").write_bytes(WIDE)
for name in NAMES:
    (WORK / f"{name}.bin").write_bytes(random.randbytes(40 << 20))
    (WORK / f"{name}.toml").write_text(f'kernel = "k.wasm"\nseed = 1\nshards = 1\n[inputs]\ndata = "{name}.bin"\n[outputs.x]\ntype = "i64"\nlength = 1\nreduce = "sum"\n')
answers: dict[str, Json] = {}


def submit(name: str) -> None:
    answers[name] = slow.call("submit", f"{name}.toml", timeout=200)


for name in NAMES:
    threading.Thread(target=submit, args=(name,), daemon=True).start()
deadline = time.monotonic() + 60
while passed[0] < 60 << 20 and time.monotonic() < deadline:
    time.sleep(0.05)
kill("g1") if CONTROL else RUNNING["g1"].send_signal(signal.SIGSTOP)
began = time.monotonic()
while len(answers) < 8 and time.monotonic() - began < 120:
    time.sleep(0.5)
if len(answers) == 8 and all("job" in answer for answer in answers.values()):
    verdict(True, f"all submissions were done {time.monotonic() - began:.0f} s after the fault")
tiny = analyst.request("PUT", "/blobs/" + hashlib.sha256(b"x").hexdigest(), b"x", gateway=address("g2"))
verdict(False, f"after {time.monotonic() - began:.0f} s {sum('job' in answer for answer in answers.values())} of 8 submissions have made a job, and one byte through the sound gateway gets {tiny}")
