# Old jobs get no checks

**Found by** a reviewer, a model, in reading [an earlier record](../third-votes.md).

**How it showed.** Jobs whose votes release 0.5.0 had archived never get a third vote.

**Cause.** Their archives do not say which votes confirmed which. A study that 0.5.0 screened [shares no dispute](screened-study-shares-no-dispute.md) either, which the test does not show.

**Fix** (`oweChecksIfOld`). At the rise to version 6, the pass over all jobs has each such archive owed its checks. Blocks that three owners backed need no run.

**Cost.** Up to one run for each of those shards. Until its round comes, all of such a job's shards count as resting on two votes. Deleted jobs are left out, since their group may be unknown.

**Test.** The transcript `old-archive-gets-checks.txt`.
