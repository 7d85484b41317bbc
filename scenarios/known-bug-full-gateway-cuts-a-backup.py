"""A backup moves at 8 MB a second through a tunnel while long polls fill the gateway. The gateway must not cut it as if it had stalled.
In the control the config has no `coordinator_pin`, so there is no tunnel."""
import contextlib
import re
import resource
import socket
import ssl
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job, submit
from harness.network import address, port, relay
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, POOL, TIDEPOOL, log_of, spawn, until, verdict

POLLS, INPUT_BYTES, RATE = 2060, 200 << 20, 8e6


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    with contextlib.suppress(OSError):
        while piece := source.recv(65536):
            sink.sendall(piece)
            time.sleep(0 if outward else len(piece) / RATE)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def poll() -> ssl.SSLSocket:
    plain = socket.create_connection(("127.0.0.1", port("g1")))
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    secure = tls.wrap_socket(plain, server_hostname="127.0.0.1")
    secure.sendall(request)
    return secure


resource.setrlimit(resource.RLIMIT_NOFILE, (most_files := resource.getrlimit(resource.RLIMIT_NOFILE)[1], most_files))
new_pool(["c1"])
job = submit(integer_job("job", input_bytes=INPUT_BYTES))
relay("link", "g1", pump)
who = operator.through("via", [address("link")])
if CONTROL:
    who.config.write_text(re.sub(r"(?m)^coordinator_pin.*\n", "", who.config.read_text()))
ENV.update(who.setting)
began, backup = time.monotonic(), spawn("backup", TIDEPOOL, "backup", "pool.backup")
time.sleep(2)
tls = ssl.create_default_context(cafile=POOL / "ca.pem")
request = f"GET /api/v1/jobs/{job}?wait=50 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {analyst.token()}\r\n\r\n".encode()
polls = [poll() for _ in range(POLLS)]
until(70, lambda: backup.poll() is not None)
verdict(backup.poll() == 0, f"exit {backup.poll()} after {time.monotonic() - began:.0f} s: {log_of('backup')[-300:]}")
