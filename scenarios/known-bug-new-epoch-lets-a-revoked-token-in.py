"""After a rollback, a revoked token works for a moment after `pool new-epoch`, unless you have revoked it again first.
The control leaves out the trigger."""
import http.client
import shutil
import threading
import time

from harness.accounts import Account, analyst, operator
from harness.nodes import data, new_pool, start
from harness.script import CONTROL, WORK, need, stop, until, verdict
from harness.status import all_up

new_pool(["c1"])
for attempt in range(30):
    bob = Account(f"bob{attempt}").create("operator")
    stop("c1")
    shutil.copytree(data("c1"), WORK / "copy")
    start("c1")
    need(all_up(1), "the pool did not start again")
    operator.insist("account", "revoke", bob.name)
    time.sleep(1)
    stop("c1")
    shutil.rmtree(data("c1"))
    (WORK / "copy").rename(data("c1"))
    start("c1")
    need(until(30, lambda: analyst.request("GET", "/jobs")[0] == 423), "the pool did not halt")
    answers, deadline = [], time.monotonic() + 0.7

    def retry() -> None:
        link = bob.connect()
        while time.monotonic() < deadline:
            try:
                link.request("POST", "/api/v1/accounts", b'{"name": "heir", "role": "operator"}', {"Authorization": "Bearer " + bob.token()})
                reply = link.getresponse()
                answers.append((reply.status, reply.read()))
            except (OSError, http.client.HTTPException):
                link.close()
            time.sleep(0.005)

    threads = [threading.Thread(target=retry) for _ in range(3)]
    if CONTROL:
        operator.insist("account", "revoke", bob.name)
    for thread in threads:
        thread.start()
    operator.insist("pool", "new-epoch")
    for thread in threads:
        thread.join()
    print(attempt, len(answers), "requests:", sorted({status for status, _ in answers}))
    need(until(10, lambda: bob.request("GET", "/accounts")[0] == 401), "the revocation was not repeated")
    if heir := [a for a in operator.fetch("GET", "/accounts")["accounts"] if a["name"] == "heir"]:
        verdict(False, f"in round {attempt + 1} the revoked token added {heir}")
verdict(True, "the revoked token was never served")
