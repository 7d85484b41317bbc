"""Six analysts ask for their seals' checks at once, while a seventh keeps the pool busy. One of them only reads a shared job, one job is
kept to a group, and one is deleted. Then the leader dies, and one of the two who may follow it has a clock 30 days behind.
Every check that was asked for must end, the one job that nobody asked about must wait, and `status` and `check-seal` must agree.
In the control no leader dies."""
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.accounts import Account, analyst, operator
from harness.jobs import countdown_job
from harness.machines import invite, start_fleet
from harness.network import ENTER
from harness.nodes import THREE, new_pool, start
from harness.script import CONTROL, REPOSITORY, WORK, Json, kill, need, stop, until, verdict
from harness.status import all_up, leader

SHARDS = 600  # so many that a job has pairs

subprocess.run(["cc", "-o", WORK / "skew", REPOSITORY / "scenarios/harness/skew.c"], check=True)
new_pool(apart=True)
skewed = next(name for name in THREE if name != leader())
stop(skewed)
ENTER[skewed] = [str(WORK / "skew"), str(-30 * 86400)]
start(skewed)
need(all_up(3), f"{skewed} did not come back")
groups: dict[str, list[str]] = {"public": [], "insurers": ["--group", "insurer"]}
for seed, (name, flags) in enumerate(groups.items()):
    start_fleet(name, f'agents = 24\nseed = {seed + 1}\nshard_time = "50ms"\nplatforms = 8\n', "--invitation", invite(name, "--uses", 24, "--owner-each", *flags))

operator.must("pool", "idle-checks", "off")
owners = {name: Account(name).create() for name in ("asks", "exports", "shares", "grouped", "deletes", "twice", "silent")}
reader, stranger = Account("reader").create(), Account("stranger").create()
jobs = {name: who.must("submit", countdown_job(name, SHARDS, more='group = "insurer"' * (name == "grouped")))["job"] for name, who in owners.items()}
for name, job in jobs.items():
    need(owners[name].wait(job, 120)["state"] == "sealed", f"{name} was not sealed")
owners["shares"].must("job", "share", jobs["shares"], "reader")


def status(name: str) -> Json:
    return dict(owners[name].fetch("GET", f"/jobs/{jobs[name]}"))


sealed = {name: status(name) for name in jobs}
need(all(job["checks"]["left"] > 0 for job in sealed.values()), f"some job is owed no checks: {sealed}")
owners["silent"].must("export", jobs["silent"], "-o", "silent.zip")  # which asks for nothing while checks are off
busy = analyst.must("submit", countdown_job("busy", 1_000_000))["job"]
need(until(30, lambda: analyst.fetch("GET", f"/jobs/{busy}")["runs"] > 1000), "the pool is not busy")
operator.must("pool", "idle-checks", "on")

faults: list[str] = []
if stranger.call("start-checks", jobs["silent"])["exit"] == 0:
    faults.append("a stranger has started checks")
calls = [(owners[name], ["start-checks", jobs[name]]) for name in ("asks", "grouped", "deletes", "twice", "twice")]
calls += [(reader, ["export", jobs["shares"], "-o", "shares.zip"]), (owners["exports"], ["export", jobs["exports"], "-o", "exports.zip"])]
with ThreadPoolExecutor(len(calls)) as lanes:
    list(lanes.map(lambda call: call[0].insist(*call[1]), calls))
owners["deletes"].must("job", "delete", jobs.pop("deletes"))
asked = [name for name in jobs if name != "silent"]
need(until(60, lambda: any(status(name)["checks"]["done"] for name in asked)), "no check has begun")
at_death = {name: status(name)["checks"] for name in asked}
need(any(checks["left"] for checks in at_death.values()), "the checks ended too soon")
if not CONTROL:
    kill(leader())
done = {name: checks["done"] for name, checks in at_death.items()}


def are_checked() -> bool:
    for name in asked:
        checks, owed = status(name)["checks"], sealed[name]["checks"]
        if checks["done"] < done[name] or checks["done"] + checks["left"] != owed["done"] + owed["left"] or checks.get("asked", False) != (checks["left"] > 0):
            faults.append(f"{name} was owed {owed}, had {done[name]} done, and now has {checks}")
        done[name] = checks["done"]
    return all(done[name] >= sealed[name]["checks"]["left"] for name in asked)


if not until(240, are_checked):
    faults.append(f"the checks have come only to {done}")
for name in asked:
    job = status(name)
    if job["two_vote_shards"] or job["runs"] - sealed[name]["runs"] < sealed[name]["checks"]["left"]:
        faults.append(f"{name} was owed {sealed[name]['checks']}, has had {job['runs'] - sealed[name]['runs']} runs, and {job['two_vote_shards']} shards rest on two votes")
for name in ("exports", "silent"):
    if (said := owners[name].insist("check-seal", f"{name}.zip")["checks"]) != status(name)["checks"]:
        faults.append(f"of {name}, check-seal says {said} and status {status(name)['checks']}")
if (waiting := status("silent")["checks"]).get("asked") or not waiting["left"]:
    faults.append(f"the job that nobody asked about has {waiting}")
analyst.insist("job", "cancel", busy)
if not until(120, lambda: not status("silent")["checks"]["left"]):
    faults.append(f"an idle pool has left {status('silent')['checks']}")
verdict(not faults, "; ".join(faults[:5]) or f"all checks ended under {leader()}, from {at_death}; {skewed} has the wrong clock")
