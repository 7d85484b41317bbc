# A stop reruns a job below its strict set

This bug is open, and no fix has been tried.

**Found by** `TestLives`.

**How it shows.** A `strict` sweep has a member that is not strict, as one may be that joined it. A stop runs that member again shorter, and the new job is not strict either. The set's row shows the lower assurance, so it claims nothing false.

**Cause.** `runAgainShorter`, in `ledger/setstop.go`, copies the old order, and raises only a screening job.

**A fix to try.** Give the new order the set's assurance. `isOtherLengthOf` must then still take the two jobs for one, or a repeated stop would miss the longer.

**Test.** `TestKnownBug_stop_reruns_below_a_strict_set`, in `internal/pool`, is expected to fail. `TestLives` excepts just this case.
