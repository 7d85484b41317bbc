# A leader stayed though most of its puts failed

**Found by** a reviewer, a model, in reading [an earlier record](../judging-a-leader.md).

**How it showed.** Nine puts in ten failed for an hour, and that never counted against the leader.

**Cause.** One put that succeeded ended the streak of failures.

**Fix.** A success now makes up for one failure. The first success after an outage still ends the streak, so that a leader whose bucket is back keeps the lead, but only once in two minutes. A leader that any one gateway reaches still stays, since clients and agents go on to that gateway.

**Cost.** After a second outage within two minutes, it takes up to six puts to clear a leader.

**Test.** `TestALeaderFailsIfMostOfItsPutsDo`, in `internal/objects`.
