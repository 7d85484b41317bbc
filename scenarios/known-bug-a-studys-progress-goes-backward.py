"""A study's first two jobs are sealed, and it then submits its next four, as a flood study does. Its progress must not fall.
In the control the study says at the start how many jobs it will have."""
from harness.accounts import analyst
from harness.jobs import INTEGERS, integer_order, upload
from harness.machines import start_fleet
from harness.nodes import new_pool
from harness.script import CONTROL, kill, need, verdict


def add(place: int) -> str:
    return str(analyst.fetch("POST", "/jobs", integer_order(place, 10, 2) | {"set": study, "place": f"part{place}"})["job"])


def progress() -> float:
    return float(analyst.fetch("GET", "/jobs/" + study)["members"]["done"])


new_pool(["c1"])
start_fleet("fleet", 'agents = 4\nshard_time = "0s"\n')
upload(INTEGERS)
study = analyst.fetch("POST", "/sets", {"kind": "study", "key": "river", "places": 6 if CONTROL else 0})["job"]
need(all(analyst.wait(add(place), 60)["state"] == "sealed" for place in range(2)), "the first jobs did not seal")
before = progress()
kill("fleet")
for place in range(2, 6):
    add(place)
verdict(progress() >= before, f"the study went from {before:.0%} to {progress():.0%}")
