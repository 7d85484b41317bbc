"""A job is sealed with a timeout that its longest shard no longer fits, and one of its voters is banned. The recheck then times out everywhere.
A job that reads the result, and has a long timeout, must end, or the analyst must be able to give the recheck more time.
In the field the fast machines that ran the shard have gone. This host has one speed, so the timeout is lowered once that shard is done.
--control keeps a long timeout."""
from harness.accounts import analyst, operator
from harness.jobs import float_job, submit
from harness.machines import fleet
from harness.script import CONTROL, need, until, verdict
from harness.status import reaches, seal_of, workers
from harness.up import up


def pause_after_long_shard(seed: int) -> str | None:
    """Returns None if that shard ended last, as it may on a busy host, since the job is then sealed at once."""
    job = submit(float_job("job", 5, seed=seed, slow=(0, 500_000_000)))
    need(until(60, lambda: (seen := analyst.call("outputs", job)).get("provisional_shards") or seen.get("state") == "sealed"), "the long shard was not done")
    if "error" not in analyst.call("job", "pause", job):
        return job
    need(analyst.call("status", job)["state"] == "sealed", "could not pause")
    return None


up()
_, ids = fleet("first", 'agents = 3\nseed = 1\nshard_time = "2s"\n')
source = need(next(filter(None, map(pause_after_long_shard, (1, 3, 4, 5, 6))), None), "could not pause")
need("error" not in analyst.call("job", "resume", source, "--timeout", "2h" if CONTROL else "100ms"), "could not resume")
job = need(reaches(source, ["sealed"], 60), "the job did not seal")
need("error" not in analyst.call("export", source, "-o", "job.zip"), "no export")
fleet("more", "agents = 8\nseed = 2\n")
need("error" not in operator.call("worker", "ban", ids[0]), "could not ban")
reader = submit(float_job("reader", 2, seed=2, more=f'timeout = "1h"\n[inputs]\nsource = {{ result = "{job["result_hash"]}", export = "job.zip" }}'))
ended = reaches(reader, ["sealed", "failed"], 30)
if not ended:
    print("resume --timeout on the source:", analyst.call("job", "resume", source, "--timeout", "1h").get("error", "ok"))
    ended = reaches(reader, ["sealed", "failed"], 45)
now, machines = analyst.call("status", reader), workers().values()
need(sum(bool(w.get("connected")) for w in machines) >= 10, "the machines have gone")
print("tries in vain:", sum(w.get("dropped_leases", 0) for w in machines))
print("reader:", now["state"], now["accepted"], "of", now["shards"], "waiting:", now.get("waiting"))
print("check-seal:", seal_of("job.zip"))
print("doctor:", [f["message"] for f in operator.call("doctor").get("findings", []) if f["severity"] not in ("fine", "ok")])
verdict(bool(ended), "the reader " + ("ended" if ended else "still waits after 75 s, for a recheck that cannot be given more time"))
