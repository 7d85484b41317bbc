"""A refused agent, which needs no invitation, stalls in the middle of a frame. The gateway must close its socket.
In the control it stalls between frames."""
import base64
import os
import socket
import ssl
import time

from harness.network import port
from harness.nodes import new_pool
from harness.script import CONTROL, POOL, RUNNING, need, until, verdict

UPGRADE = b"GET /agent/connect HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: %s\r\n\r\n"


def descriptors() -> int:
    return len(os.listdir(f"/proc/{RUNNING['g1'].pid}/fd"))


new_pool(["c1"])
tls = ssl.create_default_context(cafile=POOL / "ca.pem")
time.sleep(1)
before = descriptors()
strangers = [tls.wrap_socket(socket.create_connection(("127.0.0.1", port("g1"))), server_hostname="127.0.0.1") for _ in range(10)]
for stranger in strangers:
    stranger.sendall(UPGRADE % base64.b64encode(os.urandom(16)))
    need(b"101" in stranger.recv(4096), "no upgrade")
    stranger.sendall(b"\x82\x81\0\0\0\0\xff")  # an unreadable hello
    if not CONTROL:
        stranger.sendall(b"\x82\x8a\0\0\0\0abc")  # 3 of the next frame's 10 bytes
verdict(until(75, lambda: descriptors() - before < 5), f"the gateway has {descriptors() - before} more descriptors")
