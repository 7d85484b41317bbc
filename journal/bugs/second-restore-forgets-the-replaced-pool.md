# A second restore forgot the replaced pool

**Found by** a tester, a model.

**How it shows.** After a second restore, the hosts that the first had given up came back, and confirmed jobs.

**Cause.** The restored roster left out `Replaced`, so nobody called them.

**Fix.** It keeps that list.

**Cost.** None.

**Test.** `TestARestoredPoolHaltsTheOneThatItReplaced`, in `internal/node`, now restores twice.
