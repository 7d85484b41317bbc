# Deleting a screened job failed one that was two steps further on

**Found by** a tester, a model. A fully accepted job waited for two screened sources to be sealed. The deletion of the first failed it, and dropped its shards.

**Cause.** The refusal looked only at a job's own readers, while the failure reached the whole chain. `TestLives` then showed the same loss for a cancellation of a source that is being sealed, or of its set, and for a colleague's reader.

**Fix.** `checkWaiters` follows the whole chain, for deletions and cancellations alike, and names the job that would suffer. A colleague's job holds nobody up. It fails, but keeps its first shards as provisional outputs. A stop of it is refused, since the shorter job could not end either.

**Cost.** An analyst who wants both jobs gone must end the later one first.

**Tests.** `TestLives` and `TestEndingASourceCostsNoLaterJobItsShards`.
