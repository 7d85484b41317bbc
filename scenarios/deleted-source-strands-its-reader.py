"""A pool has three owners. A job is sealed, a second job reads its result, and the analyst deletes the first. One machine
goes wrong and is caught, which a pool of three withstands. The second job must be sealed.
--wrong shows the other symptom: faulty machines sealed the first job wrong, and are banned once two sound ones have joined.
The sealed job that read it must then be disputed.
--control does not delete the first job."""
import sys
import time

from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet
from harness.script import CONTROL, end, need, until, verdict
from harness.status import reaches, workers
from harness.up import up


def seal_source(sound: bool) -> tuple[str, str]:
    """Returns the job, and the lines with which another reads its result."""
    path = float_job("source", 30)
    source = need(reaches(submit(path), ["sealed"], 30), "the first job did not seal")
    need((source["result_hash"] == analyst.call("run", path)["result_hash"]) == sound, "the first job's hash is not as planned")
    need("error" not in analyst.call("export", source["job"], "-o", "source.zip"), "no export")
    return source["job"], f'[inputs]\nsource = {{ result = "{source["result_hash"]}", export = "source.zip" }}'


def delete(job: str) -> None:
    if not CONTROL:
        need("error" not in analyst.call("job", "delete", job), "the first job could not be deleted")


up()
if "--wrong" in sys.argv:
    faulty, ids = fleet("faulty", 'agents = 3\nseed = 1\n[[liars]]\nkind = "always"\nshare = 1.0\n')
    source, reads = seal_source(False)
    end(faulty)
    third, (leaver,) = fleet("third", "agents = 1\nseed = 3\n")
    fleet("sound", "agents = 2\nseed = 2\n")
    reader = need(reaches(submit(float_job("reader", 30, seed=2, more=reads)), ["sealed"], 30), "the second job did not seal")["job"]
    end(third)
    delete(source)
    for worker in ids:
        need("error" not in operator.call("worker", "ban", worker), "could not ban")
    disputed = until(60, lambda: analyst.call("status", reader).get("dispute"))
    verdict(bool(disputed), f"the job that read a wrong result is {'disputed' if disputed else 'NOT disputed, 60 s after the bans'}")

HONEST_FOR = 15
fleet("sound", 'agents = 2\nseed = 1\nshard_time = "20ms"\n')
_, (liar,) = fleet("faulty", f'agents = 1\nseed = 2\nshard_time = "20ms"\n[[liars]]\nkind = "always"\nshare = 1.0\nafter = "{HONEST_FOR}s"\n')
began = time.monotonic()
source, reads = seal_source(True)
path = float_job("reader", 100, seed=2, more=reads)
reader = submit(path)
need(analyst.call("job", "pause", reader).get("state") == "paused", "the second job could not be paused")  # so that it outlasts the machine
delete(source)
need(time.monotonic() < began + HONEST_FOR - 1, "the first job took too long")
time.sleep(began + HONEST_FOR + 1 - time.monotonic())
analyst.call("job", "resume", reader)
need(until(30, lambda: workers()[liar]["standing"] == "caught"), "the faulty machine was not caught")
now = reaches(reader, ["sealed"], 60) or analyst.call("status", reader)
verdict(now.get("result_hash") == analyst.call("run", path)["result_hash"],
        f"the second job is {now.get('state')}, with {now.get('accepted')} of 100 shards accepted. {now.get('waiting', '')}")
