# A leader gave way for the lag that its own snapshot caused

**Found** as a lead in the code by earlier work, and reproduced on a group of three with delayed messages.

**How it showed.** A leader whose links lagged while it sent a copy of its store stepped down after 5 s, and the copy began again. Its successor is excused for only ten minutes, so a longer copy might never have ended.

**Cause.** The rule that moves the lead from a lagging coordinator knew of backups, but not of snapshots.

**Fix.** Its count rests during either. It goes on afterwards, where a backup used to excuse the leader for as long as the lag lasted.

**Cost.** A leader that really lags stays until its snapshot ends.

**Test.** `TestALeaderWhoseLinksASnapshotFillsStaysUntilThatEnds`, in `internal/replica`.
