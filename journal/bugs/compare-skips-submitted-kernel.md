# `inspect A B` and `outputs` accepted a swapped submitted kernel

**Found by** the tester `replay`, a model, on 0.4.0 (4).

**How it showed.** Both passed an export that `replay` refused.

**Cause.** Each command had to remember the check, and three did not.

**Fix.** The check is made where the commands open an export.

**Cost.** Those commands take up to a second more for a large kernel.

**Test.** `replay.txtar`.
