# An old coordinator split the epoch

**Found by** a reviewer, a model, in reading [an earlier record](restore-takes-the-wrong-history.md).

**How it showed.** If a coordinator of 0.5.0 led a restored pool, `pool new-epoch` made newer gateways refuse that pool.

**Cause.** That release adds one to the epoch, which stays in its generation.

**Fix.** An epoch also supersedes those that are up to 64 below it.

**Cost.** Two restores of one generation pass for such a pair once in 30 million times.

**Test.** `TestAnEpochThatAnEarlierReleaseCountedUpSupersedesTheLast`, in `internal/timeline`. It was not tried on real processes.
