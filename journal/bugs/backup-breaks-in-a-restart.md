# A backup broke off when a follower restarted

**Found by** a reviewer, a model, in reading [an earlier record](backup-across-restarts.md).

**How it showed.** The followers were restarted during a slow backup, which then failed.

**Cause.** They kept the backup's pin only in memory, so they deleted what a running job had merged since.

**Fix.** The leader's report of its storage, which all ask for four times a second, now has the pin. A coordinator that starts deletes nothing until it has asked once. A pin in the ledger would have needed a time limit, in case its leader died. If the leader itself stops, `tidepool backup` begins again with the next, up to three times.

**Cost.** Deletion begins up to 2 s later after a start.

**Test.** `TestACoordinatorThatRestartsKeepsWhatABackupHasPinned`, in `internal/objects`, and `TestABackupBeginsAgainIfItsLeaderStops`, in `cmd/tidepool`.
