"""A gateway is revoked, and another server answers at its address with its key. An analyst's config has no `coordinator_pin`,
as a browser and curl have none. The analyst's token must not reach that server. In the control the config has its pin."""
import contextlib
import re
import socket
import ssl
import threading

from harness.accounts import analyst, operator
from harness.network import port
from harness.nodes import new_pool
from harness.script import CONTROL, POOL, stop, verdict

heard: list[bytes] = []


def listen() -> None:
    while True:
        with contextlib.suppress(OSError), keys.wrap_socket(server.accept()[0], server_side=True) as caller:
            heard.append(caller.recv(65536))


new_pool(["c1"], ["g1", "g2"])
if not CONTROL:
    analyst.config.write_text(re.sub(r"(?m)^coordinator_pin.*\n", "", analyst.config.read_text()))
stop("g1")
operator.insist("pool", "revoke-gateway", "g1")
analyst.insist("job", "list")  # so the client could have learnt of the revocation
stop("g2")
keys = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
(POOL / "chain.pem").write_text((POOL / "g1/node.pem").read_text() + (POOL / "g1/ca.pem").read_text())
keys.load_cert_chain(POOL / "chain.pem", POOL / "g1/node.key")
server = socket.create_server(("127.0.0.1", port("g1")))
threading.Thread(target=listen, daemon=True).start()
analyst.call("job", "list")
with_token = sum(analyst.token().encode() in request for request in heard)
verdict(not with_token, f"the revoked key's holder got {len(heard)} requests, {with_token} of them with the analyst's token")
