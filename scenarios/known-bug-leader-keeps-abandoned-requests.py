"""On a sound pool whose disks take 10 ms to sync, one analyst's callers each send a change and hang up after 0.3 s, for 25 s.
Once they have gone, the leader must hold few of their sockets, and an operator's revocation must succeed.
In the control they ask for the job instead. Needs strace."""
import json
import os
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from harness.accounts import analyst, operator
from harness.jobs import integer_job, submit
from harness.network import port
from harness.nodes import THREE, new_pool
from harness.script import CONTROL, POOL, RUNNING, isolate, log_of, need, spawn, verdict
from harness.status import leader

isolate()


def send(name: str) -> ssl.SSLSocket:
    line, body = (f"GET /api/v1/jobs/{job}?wait=50", "") if CONTROL else (f"PATCH /api/v1/jobs/{job}", json.dumps({"name": name}))
    plain = socket.create_connection(("127.0.0.1", port("g1")))
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    secure = tls.wrap_socket(plain, server_hostname="127.0.0.1")
    secure.sendall(f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nTidepool-Request: {name}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    return secure


def call_and_hang_up(deadline: float) -> None:
    while time.monotonic() < deadline:
        calls = [send(os.urandom(8).hex()) for _ in range(50)]
        time.sleep(0.3)
        for call in calls:
            call.close()


new_pool()
job, lead = submit(integer_job("job")), leader()
for name in THREE:
    spawn(f"slow-{name}", "strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=10000", "-p", RUNNING[name].pid)
time.sleep(2)
need(RUNNING["slow-c1"].poll() is None, "strace did not start: " + log_of("slow-c1"))
tls, token = ssl.create_default_context(cafile=POOL / "ca.pem"), analyst.token()
with ThreadPoolExecutor(8) as callers:
    list(callers.map(call_and_hang_up, 8 * [time.monotonic() + 25]))
time.sleep(1)
left, revoked = len(os.listdir(f"/proc/{RUNNING[lead].pid}/fd")), operator.call("account", "revoke", "analyst")
verdict(left < 2048 and revoked["exit"] == 0, f"the leader had {left} descriptors with no caller left; the revocation: {revoked.get('error', 'done')}")
