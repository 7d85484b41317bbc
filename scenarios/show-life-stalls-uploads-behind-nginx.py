"""The guide's nginx reaches the gateway at 2 MiB/s. curl uploads a batch of chunks through it with the header Tidepool-Show-Life, and that must succeed.
Usage: NAME.py BINARIES [--control] [--direct] [--submit]. The control leaves the header out, and --direct leaves nginx out.
--submit runs `tidepool submit` with no coordinator_pin instead, and its control has that pin."""
import hashlib
import os
import re
import socket
import struct
import subprocess
import sys
import time

from harness.accounts import Account, analyst
from harness.jobs import countdown_job
from harness.network import HOSTS, address, port, relay
from harness.nginx import behind_nginx
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, POOL, WORK, verdict


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    """One way of a link of 2 MiB a second."""
    try:
        while piece := source.recv(16384):
            sink.sendall(piece)
            time.sleep(len(piece) / (2 << 20))
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


HOSTS["g1"] = "localhost"
new_pool(["c1"])
relay("thin", "g1", pump, buffer_bytes=65536)
front, plain = behind_nginx(["thin"]), Account("plain")
server, authority = (f"localhost:{port('thin')}", POOL / "ca.pem") if "--direct" in sys.argv else (address("front"), WORK / "front.pem")
if "--submit" in sys.argv:
    plain.config.write_text(re.sub(r"(?m)^coordinator_pin.*", "", front.config.read_text()))
    (WORK / "big").write_bytes(os.urandom(24 << 20))
    answer = (front if CONTROL else plain).call("submit", countdown_job("j", 2, more='[inputs]\nd = "big"'), timeout=70)
    verdict(answer["exit"] == 0, f"{answer.get('error')}")
token = analyst.token()
(WORK / "batch").write_bytes(b"".join(struct.pack(">I", 65536) + os.urandom(65536) for _ in range(120)))
began = time.monotonic()
done = subprocess.run(["curl", "-sSv", "--max-time", "70", "--cacert", authority, "-H", f"Authorization: Bearer {token}", "-w", " status %{http_code}, %{size_upload} bytes sent",
                       *([] if CONTROL else ["-H", "Tidepool-Show-Life: yes"]), "--data-binary", f"@{WORK}/batch", f"https://{server}/api/v1/blobs/{hashlib.sha256(b'index').hexdigest()}/chunks"],
                      env=ENV, capture_output=True, text=True)
verdict("status 200" in done.stdout, f"after {time.monotonic() - began:.0f} s and {done.stderr.count('102 Processing')} signs of life: {' '.join(done.stdout.split())} {re.findall('curl: .*', done.stderr)}")
