# A stop left a sealed set screened

**Found by** a reviewer, a model, in reading the code.

**How it showed.** `seal` on a sweep passes over a variant that has failed. If that was then cut to its first shards, it ended screened, and so did the sweep.

**Cause.** The shorter job copied the longer one's assurance.

**Fix.** If it takes a place in a set that is to be sealed, it is sealed too. A stop still ends a job's pause, as in earlier releases, since it asks for that job to end.

**Cost.** The missing votes of that job.

**Test.** `TestAFailedVariantIsSealedOnceItIsCutIfItsSweepIs`, in `internal/pool`.
