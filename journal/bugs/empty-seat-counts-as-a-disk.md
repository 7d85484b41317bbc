# An empty seat let one full disk stop the pool

**Found** by reading the code, as a lead in the list of known bugs.

**How it showed.** It was shown only in a test. With three voters and a fourth coordinator that was added but never started, one full disk paused all work.

**Cause.** The room of a majority was counted among all seats, and an empty seat reports none.

**Fix.** It is counted among the voters.

**Cost.** None.

**Test.** `TestAnEmptySeatDoesNotLetOneFullDiskStopThePool`, in `internal/coordinator`.
