"""Every node's clock is 400 days ahead, long enough for all to renew their certificates, and is then put right without a restart.
The pool must go on by itself, with certificates that curl would take. Then a coordinator is far behind and a gateway a little
ahead, and then far, and doctor must name each. In the control all clocks are right."""
import os
import re
import signal
import subprocess
import time
import urllib.request

from harness.accounts import analyst
from harness.jobs import integer_job, submit
from harness.machines import volunteers
from harness.network import ENTER, MONITOR, port
from harness.nodes import THREE, new_pool, readyz, start
from harness.script import CONTROL, REPOSITORY, RUNNING, WORK, need, stop, until, verdict
from harness.status import all_up, complaints, doctor, online

DAY = 0 if CONTROL else 86400
NODES = (*THREE, "g1", "g2")


def skew(name: str, seconds: int) -> None:
    stop(name)
    ENTER[name] = [str(WORK / "skew"), str(seconds)]
    start(name)
    need(until(30, lambda: readyz(name)[0]), f"{name} did not start")


def put_right(*names: str) -> None:
    for name in names:
        os.kill(RUNNING[name].pid, signal.SIGUSR1)


def days_left(name: str) -> float:
    """How long a node's certificate lasts by the true date."""
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{port(name) + MONITOR}/metrics", timeout=10).read().decode()
    return (float(re.findall(r"\ntidepool_certificate_expiry_timestamp_seconds\S* (\S+)", metrics)[0]) - time.time()) / 86400


subprocess.run(["cc", "-o", WORK / "skew", REPOSITORY / "scenarios/harness/skew.c"], check=True)
new_pool(gateways=("g1", "g2"), apart=True)
volunteers(3)
need(until(60, lambda: all(online(f"a{i}") for i in range(3))), "the volunteers did not join")
for node in NODES:
    skew(node, 400 * DAY)
need(until(60, lambda: all(days_left(node) > 400 * DAY / 86400 for node in NODES)), "the certificates were not renewed")
need(all_up(3), "the pool did not come back")
all_ahead = doctor().get("date", "")
job = submit(integer_job("small"))

put_right(*NODES)
renewed = until(30, lambda: all(88 < days_left(node) < 91 for node in NODES))
sealed = analyst.wait(job, 60)["state"] == "sealed"
calm = until(30, lambda: not complaints())

skew("c1", -400 * DAY)
skew("g2", DAY // 24)
named = until(30, lambda: re.search("clock of c1 is .* behind.*clock of g2 is .* ahead", doctor().get("clocks", "")))
skew("g2", 400 * DAY)
cut_off = until(30, lambda: any("its clock or theirs is wrong" in message for message in complaints()))
put_right("c1", "g2")
calm_again = all_up(3) and until(30, lambda: not complaints())
verdict(renewed and sealed and calm and calm_again and (CONTROL or named and all_ahead and cut_off),
        f"certificates last {[round(days_left(node)) for node in NODES]} days, the job is {'' if sealed else 'not '}sealed, "
        f"doctor said {all_ahead!r} and {named and named[0]!r}, {'named' if cut_off else 'missed'} the far gateway, and now says {complaints()}")
