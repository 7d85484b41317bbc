"""If a restored coordinator's port refuses new connections while a gateway's link stays up, a revoked token can work for a moment.
The control leaves out the trigger."""
import contextlib
import re
import shutil
import socket
import threading
import time

from harness.accounts import Account, operator
from harness.network import address, port
from harness.nodes import boot, data, init, start
from harness.script import CONTROL, POOL, kill, need, until, verdict

server: socket.socket


def listen() -> None:
    global server
    server = own = socket.create_server(("127.0.0.1", port("c1")))
    with contextlib.suppress(OSError), own:
        while near := own.accept()[0]:
            try:
                far = socket.create_connection(("127.0.0.1", port("inner")))
            except OSError:
                near.close()
                continue
            for way in (near, far), (far, near):
                threading.Thread(target=pump, args=way, daemon=True).start()


def listen_after(seconds: float) -> None:
    threading.Thread(target=lambda: (time.sleep(seconds), listen()), daemon=True).start()


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while piece := source.recv(65536):
            sink.sendall(piece)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


init(["c1"])
settings = POOL / "c1" / "node.toml"
settings.write_text(re.sub(r"(?m)^listen = .*", f"listen = '{address('inner')}'", settings.read_text()))
listen_after(0)
boot(["c1"])
bob = Account("bob").create("operator")
operator.must("backup", "pool.backup")
operator.must("account", "revoke", "bob")
need(bob.request("GET", "/me")[0] == 401, "the token was not revoked")

HOST = "--config", POOL / "c1", "--data", data("c1")
for _ in range(5):  # the token races the gateway's next try
    kill("c1")
    shutil.rmtree(data("c1"))
    operator.must("restore", "pool.backup", *HOST)
    start("c1")
    time.sleep(4)  # in which the gateway links to it again
    if not CONTROL:
        server.shutdown(socket.SHUT_RDWR)
        listen_after(4)
    operator.insist("recover", *HOST)
    status, deadline = 0, time.monotonic() + 40
    while status not in (200, 401) and need(time.monotonic() < deadline, "the pool does not serve"):
        status = bob.request("POST", "/accounts", {"name": "heir", "role": "operator"})[0]
    need(until(30, lambda: bob.request("GET", "/me")[0] == 401), "the revocation was never repeated")
    if status == 200:
        break
left = [a["name"] for a in operator.fetch("GET", "/accounts")["accounts"] if a["role"] == "operator" and not a.get("revoked")]
verdict(status == 401, f"the revoked token got {status}. The operators afterwards: {left}")
