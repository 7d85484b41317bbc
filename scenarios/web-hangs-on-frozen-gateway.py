"""`tidepool web` is the guide's way to send plain HTTP. With the first of two gateways frozen, a request through it must be answered or refused.
In the control the gateway is killed, not frozen."""
import http.client
import signal
import time

from harness.accounts import analyst
from harness.network import port
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, RUNNING, TIDEPOOL, give_up, spawn, until, verdict

new_pool(["c1"], ["g1", "g2"])
ENV.update(analyst.setting)
TOKEN, PORT = analyst.token(), port("web")
spawn("web", TIDEPOOL, "web", "--port", PORT)


def ask(seconds: float) -> int:
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=seconds)
    try:
        link.request("GET", "/api/v1/jobs", headers={"Authorization": f"Bearer {TOKEN}"})
        return link.getresponse().status
    except OSError:
        return 0


if not until(20, lambda: ask(5) == 200):
    give_up("tidepool web does not answer")
RUNNING["g1"].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
analyst.insist("job", "list")
began, status = time.monotonic(), ask(120)
verdict(status != 0, f"`job list` works, and GET /jobs through `tidepool web` has {status or 'no answer'} after {time.monotonic() - began:.0f} s")
