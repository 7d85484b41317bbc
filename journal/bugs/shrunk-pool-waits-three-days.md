# Shrunk pool waits three days

**Found by** a reviewer, a model, in reading [an earlier record](few-owners-make-a-quorum.md).

**How it showed.** If all but two owners vanish without `leave`, jobs wait for three days, and each new leader starts that count again.

**Cause.** Only the leader's memory says when an owner was last seen.

**Fix** (`trust/absences.go`). While a pool or group has two to four owners at work, the leader logs each hour how long the others have been away, and logs at once that one is back. A new leader counts on from there.
The three days themselves stay, or [two liars would win by outlasting the others](few-owners-make-a-quorum.md).

**Cost.** One log entry an hour, for three days. Each change of leader adds up to an hour to the wait.

**Test.** `TestANewLeaderKnowsHowLongOwnersHaveBeenAway`.
