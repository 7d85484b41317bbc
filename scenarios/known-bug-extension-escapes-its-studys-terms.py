"""A study's job is sealed at standard assurance. The study is opened again as `strict`, and that job is extended. The extension becomes the
study's current job, but runs at standard, and the study then shows as sealed at `strict`. A cancelled study takes an extension too, and runs again.

docs/api.md: each job of a set "gets the set's group, and at least its assurance". docs/jobs.md: a set's `job cancel` "cancels all its
unfinished jobs, and refuses any more until the study is run again".

--control submits the longer jobs whole. Refusing the extensions, or making them outside the study, passes too."""
from typing import Any

from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

new_pool(["c1"])
upload(INTEGERS)
start_fleet("fleet", "agents = 8\nseed = 1\n")


def begin(seed: int) -> Any:
    study = analyst.fetch("POST", "/sets", {"kind": "study", "key": f"river{seed}"})["job"]
    job = analyst.wait(analyst.fetch("POST", "/jobs", integer_order(seed, 50, 4) | {"set": study, "place": "years"})["job"], 60)
    return need(job["state"] == "sealed" and job, "the first job was not sealed")


def lengthen(seed: int, base: Any) -> Any:
    whole = integer_order(seed, 100, 4) | {"set": base["set"], "place": "years", "key": f"longer{seed}"}
    answer = (analyst.request("POST", "/jobs", whole) if CONTROL else analyst.request("POST", f"/jobs/{base['job']}/extend", {"shards": 100}))[1]
    return analyst.wait(answer["job"], 60) if answer.get("set") == base["set"] else {}


first, second = begin(1), begin(2)
analyst.fetch("POST", "/sets", {"kind": "study", "key": "river1", "assurance": "strict", "places": 1})
analyst.fetch("POST", f"/jobs/{second['set']}/cancel")
in_strict, in_cancelled = lengthen(1, first), lengthen(2, second)
study = analyst.fetch("GET", f"/jobs/{first['set']}")
verdict(in_strict.get("assurance", "strict") == "strict" and not in_cancelled,
        f"the study is {study['state']} at {study['assurance']}, and its job ran at {in_strict.get('assurance')}; the cancelled study's new job is {in_cancelled.get('state', 'refused')}")
