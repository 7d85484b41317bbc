"""A gateway is revoked, and another server answers at its address with its key. A script trusts the pool's
authority, as a browser and curl do. Its token must not reach that server. The control is a command, which has the pool's pin."""
import contextlib
import http.client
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
stop("g1")
operator.insist("pool", "revoke-gateway", "g1")
stop("g2")
keys = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
(POOL / "chain.pem").write_text((POOL / "g1/node.pem").read_text() + (POOL / "g1/ca.pem").read_text())
keys.load_cert_chain(POOL / "chain.pem", POOL / "g1/node.key")
server = socket.create_server(("127.0.0.1", port("g1")))
threading.Thread(target=listen, daemon=True).start()
if CONTROL:
    analyst.call("job", "list")
else:
    trust = ssl.create_default_context(cafile=POOL / "g1/ca.pem")
    link = http.client.HTTPSConnection("127.0.0.1", port("g1"), context=trust, timeout=10)
    with contextlib.suppress(OSError):
        link.request("GET", "/api/v1/jobs", headers={"Authorization": "Bearer " + analyst.token()})
        link.getresponse()
with_token = sum(analyst.token().encode() in request for request in heard)
verdict(not with_token, f"the revoked key's holder got {len(heard)} requests, {with_token} of them with the analyst's token")
