"""A pool seals 35,000 small jobs (JOBS=n for another number), and its keys are replaced as the guide says. The second step should work.
With --control it has 100 jobs. It needs tidelab beside tidepool, and about six minutes."""
import http.client
import json
import os
import threading
import time

from harness.accounts import analyst, operator
from harness.jobs import integer_job, integer_order
from harness.machines import start_fleet
from harness.nodes import new_pool, start
from harness.script import CONTROL, POOL, need, stop, until, verdict
from harness.status import all_up, doctor

JOBS = 100 if CONTROL else int(os.environ.get("JOBS", 35_000))
new_pool(["c1"])
start_fleet("fleet", 'agents = 8\nseed = 1\nshard_time = "0s"\nslots = [4]\n')  # real agents do too, in five times as long
analyst.must("submit", integer_job("first", shards=1), "--wait")


def accepts(link: http.client.HTTPSConnection, seed: int) -> bool:
    link.request("POST", "/api/v1/jobs", json.dumps(integer_order(seed, 1, 1)), {"Authorization": "Bearer " + TOKEN})
    answer = link.getresponse()
    answer.read()
    return answer.status < 300


def submit(seeds: range) -> None:
    link = analyst.connect(timeout=300)
    for seed in seeds:
        while not accepts(link, seed):
            time.sleep(0.3)  # as when 1,000 are unfinished
        if seed % 5000 == 0:
            print(f"{seed} jobs after {time.monotonic() - began:.0f} s", flush=True)


TOKEN = analyst.token()
began = time.monotonic()
senders = [threading.Thread(target=submit, args=(range(i, JOBS, 16),), daemon=True) for i in range(16)]
for sender in senders:
    sender.start()
for sender in senders:
    sender.join()
need(until(300, lambda: not (r := operator.call("pool", "jobs")).get("jobs") and r["exit"] == 0), "the jobs did not end")
stop("fleet")
operator.must("replace-keys", POOL)
for name in ("c1", "g1"):
    stop(name)
    start(name)
need(all_up(1), "the pool did not come back")
time.sleep(15)
began = time.monotonic()
status = operator.request("GET", "/pool/keys")[0]
print(f"GET /pool/keys gives {status} after {time.monotonic() - began:.1f} s")
for _ in range(5):
    print("doctor:", doctor().get("keys"))
    answer = operator.call("replace-keys", POOL, "--finish")
    if answer["exit"] == 0:
        verdict(True, "the old keys are retired")
    print(answer["error"], flush=True)
    time.sleep(10)
verdict(False, f"an idle, sound pool with {JOBS} sealed jobs cannot retire its old keys")
