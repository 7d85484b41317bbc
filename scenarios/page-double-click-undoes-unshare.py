"""On the web page the analyst double-clicks "Share", over a link with 0.1 s of lag each way. The second request's connection is held up for 5 s, as by lost packets.
The job shows as shared, the analyst clicks "Stop sharing", and that is confirmed. The job must stay private.
It needs chromium. In the control no connection is held up."""
import socket
import threading
import time

from harness.accounts import Account, analyst
from harness.browser import Browser
from harness.jobs import countdown_job
from harness.network import address, await_listener, port, relay
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, TIDEPOOL, give_up, spawn, until, verdict

new_pool(["c1"])
reviewer = Account("reviewer").create()
HOLD_NEXT = threading.Event()


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    """One way of one connection to g1. It only delays bytes, and keeps their order."""
    try:
        while data := source.recv(65536):
            if outward and HOLD_NEXT.is_set():
                HOLD_NEXT.clear()
                time.sleep(5)
            time.sleep(0.1)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


relay("link", "g1", pump)
laptop = analyst.through("laptop", [address("link")])
ENV.update(laptop.setting)
TOKEN = analyst.token()

browser = Browser()
spawn("web", TIDEPOOL, "web", "--port", port("web"))
await_listener("web")
browser.open(f"http://{address('web')}/")
browser.sees("#sign-in:not([hidden])")
browser.submit("#sign-in", TOKEN)
browser.sees("#sign-in[hidden]")
TRIED = 0
for attempt in range(4):
    made = analyst.insist("submit", countdown_job(f"secret{attempt}", 3))["job"]
    browser.evaluate(f"location.hash = 'job={made}'")
    browser.sees(f'form[data-action=share][data-job="{made}"]')
    time.sleep(1.3 + 0.3 * attempt)
    browser.submit("form[data-action=share]", "reviewer")
    time.sleep(0.1)
    if not CONTROL:
        HOLD_NEXT.set()
    browser.submit("form[data-action=share]", "reviewer")
    browser.sees("form[data-action=unshare]")
    time.sleep(1.5)
    browser.submit("form[data-action=unshare]")
    if not until(20, lambda: reviewer.call("status", made)["exit"] != 0):
        continue
    TRIED += 1
    gone = until(3, lambda: not browser.evaluate("!!document.querySelector('form[data-action=unshare]')"))
    print(f"the reviewer is shut out, and the page {'shows' if gone else 'does not yet show'} that", flush=True)
    if until(10, lambda: reviewer.call("status", made)["exit"] == 0):
        print("the page's message:", repr(browser.evaluate("document.querySelector('#failure').textContent")))
        verdict(False, f"after a confirmed \"Stop sharing\", the job is shared with {analyst.call('status', made)['shared_with']} again (try {attempt + 1})")
if not TRIED:
    give_up("the job was never unshared")
verdict(True, "the job stays private")
