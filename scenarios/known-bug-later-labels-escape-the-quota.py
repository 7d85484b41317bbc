"""An analyst with a quota of 1 MiB opens 200 studies with no job, and then gives each 20 KB of labels. The pool must not keep them all.

Cause: internal/api/sets.go, checkRoomForSet, is asked only when a set is opened.

The control gives the labels as it opens each."""
from harness.accounts import analyst, operator
from harness.nodes import new_pool
from harness.script import CONTROL, need, verdict

QUOTA, LABELS = 1 << 20, [f"{number:0200}" for number in range(100)]
new_pool(["c1"])
operator.fetch("PATCH", "/accounts/analyst", {"quota_bytes": QUOTA})
answers = [analyst.request("POST", "/sets", {"kind": "study", "key": f"try-{number}", "labels": LABELS if CONTROL else []})[1] for number in range(200)]
opened = need([answer["job"] for answer in answers if "job" in answer], str(answers[0]))
kept = sum(CONTROL or analyst.request("PATCH", f"/jobs/{study}", {"add_labels": LABELS})[0] == 200 for study in opened) * len("".join(LABELS))
verdict(kept <= QUOTA, f"the pool keeps {kept:,} bytes of labels")
