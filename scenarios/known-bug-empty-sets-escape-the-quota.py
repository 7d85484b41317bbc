"""An analyst with a quota of 1 MiB has a script that opens a new set in each try, and never gets as far as a job. The pool takes 3,000 of
them, with 57 MiB of labels, on every coordinator's disk. They count against no quota or limit, and nothing clears them. `job list` does
not show them either, so neither the analyst nor an operator can find them to delete them.

Promise: docs/security.md: an analyst cannot "fill a disk". docs/jobs.md: `job list` shows a set "as one row".

With --control the script uses one key."""
import base64
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.accounts import analyst, operator
from harness.nodes import new_pool
from harness.script import CONTROL, verdict

LABEL_BYTES, TRIES = 100 * 200, 3000


def open_set(number: int) -> Any:
    labels = [base64.b64encode(os.urandom(150)).decode() for _ in range(100)]
    return analyst.request("POST", "/sets", {"kind": "study", "key": "try" if CONTROL else f"try-{number}", "labels": labels})[1].get("job")


new_pool(["c1"])
operator.fetch("PATCH", "/accounts/analyst", {"quota_bytes": 1 << 20})
with ThreadPoolExecutor(4) as threads:
    opened = set(threads.map(open_set, range(TRIES))) - {None}
    kept = sum(threads.map(lambda each: analyst.request("GET", f"/jobs/{each}")[0] == 200, opened))
listed = len(analyst.insist("job", "list")["jobs"])
verdict(kept <= 2000, f"with a quota of 1 MiB the pool keeps {kept} empty sets, whose labels take {kept * LABEL_BYTES >> 20} MiB; `job list` shows {listed}")
