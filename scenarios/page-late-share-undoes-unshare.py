"""On the web page, "Share" gets no answer while the link to a gateway stalls. The analyst repeats it, which works, and later clicks "Stop sharing",
which works too. The link then recovers. The job must stay private.
It needs chromium. In the control the link never recovers."""
import socket
import threading
import time

from harness.accounts import Account, analyst
from harness.browser import Browser
from harness.jobs import countdown_job
from harness.network import address, await_listener, port, relay
from harness.nodes import new_pool
from harness.script import CONTROL, ENV, TIDEPOOL, give_up, spawn, until, verdict

new_pool(["c1"], ["g1", "g2"])
reviewer = Account("reviewer").create()
FLOWING = threading.Event()
FLOWING.set()


def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
    """One way of the link to g1. A stall delays its bytes, and keeps their order."""
    try:
        while data := source.recv(65536):
            FLOWING.wait()
            sink.sendall(data)
        FLOWING.wait()
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


relay("link", "g1", pump)
laptop = analyst.through("laptop", [address("link"), address("g2")])
ENV.update(laptop.setting)
TOKEN = analyst.token()

browser = Browser()
for attempt in range(4):
    made, web = analyst.insist("submit", countdown_job(f"secret{attempt}", 3))["job"], f"web{attempt}"
    spawn("web", TIDEPOOL, "web", "--port", port(web))
    await_listener(web)
    browser.open(f"http://{address(web)}/#job={made}")
    browser.sees("#sign-in:not([hidden])")
    browser.submit("#sign-in", TOKEN)
    browser.sees("form[data-action=share]")
    time.sleep(0.5)
    FLOWING.clear()
    browser.submit("form[data-action=share]", "reviewer")
    browser.sees("#failure:not([hidden])")
    print("the page:", browser.evaluate("document.querySelector('#failure').textContent"), flush=True)
    browser.submit("form[data-action=share]", "reviewer")
    browser.sees("form[data-action=unshare]")
    browser.submit("form[data-action=unshare]")
    if not until(20, lambda: reviewer.call("status", made)["exit"] != 0 and not browser.evaluate("!!document.querySelector('form[data-action=unshare]')")):
        give_up("the job was not unshared")
    if not CONTROL:
        FLOWING.set()
    if until(4, lambda: reviewer.call("status", made)["exit"] == 0):
        verdict(False, f"after a confirmed \"Stop sharing\", the job is shared with {analyst.call('status', made)['shared_with']} again (try {attempt + 1})")
    if CONTROL:
        break
verdict(True, "the job stays private")
