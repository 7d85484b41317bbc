# The Python example passed a failed job

A tester, a model, found this in 0.6.0. `submit.py` printed the sums of 57 of 3,000 shards, and exited with 0.

**Cause.** It took any outputs for a result, and 0.6.0 began to give a failed job's to every caller.

**Fix.** The API gives them only with `partial=true`, which mends users' copies of the script too. The example now goes by the job's state.

**Test.** `TestOneBadShardLosesNoOther`.
