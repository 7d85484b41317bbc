"""A token that has been revoked can still make a new operator, through a request whose body was held back.

An operator's request has sent its headers, and trickles spaces. Its token is revoked, and gets 401 elsewhere.
A minute later the body follows. --control sends the headers only after the revocation. It needs `unshare -rmn` and `ip`."""
import http.client
import json
import time

from harness.accounts import Account, operator
from harness.nodes import new_pool
from harness.script import CONTROL, isolate, verdict

isolate()

new_pool()
olga, olga2 = Account("olga").create("operator"), Account("olga2")
link = olga.connect()


def send(text: bytes) -> None:
    link.send(b"%x\r\n%s\r\n" % (len(text), text))


def begin() -> None:
    link.putrequest("POST", "/api/v1/accounts")
    link.putheader("Authorization", "Bearer " + olga.token())
    link.putheader("Transfer-Encoding", "chunked")
    link.endheaders()
    send(b" ")
    time.sleep(1)


if not CONTROL:
    begin()
operator.fetch("DELETE", "/accounts/olga/token")
assert olga.request("GET", "/me")[0] == 401
if CONTROL:
    begin()
try:
    for _ in range(2 if CONTROL else 60):
        send(b" ")
        time.sleep(1)
    send(b'{"name": "olga2", "role": "operator"}')
    send(b"")
    reply = link.getresponse()
    status, got = reply.status, json.loads(reply.read())
except (OSError, http.client.HTTPException) as error:
    status, got = 0, {"error": repr(error)}
if "olga2" not in [account["name"] for account in operator.fetch("GET", "/accounts")["accounts"]]:
    verdict(True, f"the revoked token made no account ({status})")
olga2.config.write_text(olga.config.read_text().replace(olga.token(), got.get("token", "")))
verdict(False, f"a minute after it was revoked, the token got {status} and made an operator, whose own token gets {olga2.request('GET', '/accounts')[0]}")
