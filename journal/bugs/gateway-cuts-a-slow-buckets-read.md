# A gateway cut a slow bucket's read

**Found by** a tester, a model, in [a fix](stalled-fetch-hangs-a-job.md). No release had it.

**How it showed.** A kept file took 160 s and 37 MiB from a slow bucket, where it had taken 69 s and 16 MiB.

**Cause.** The leader reads the whole file before it answers, and the gateway took that for a stall after 30 s.

**Fix.** It waits ten minutes for an answer to begin. So a connection that stalls before then costs that long.

**Test.** `TestAFetchGoesOnWhereItBrokeOrStoodStill`, in `internal/gateway`.
