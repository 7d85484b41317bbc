# A backup called objects lost that the pool had deleted under it

**Found by** the tester `operator`, a model, on 0.4.0 (F19).

**How it showed.** Both followers were restarted during a slow backup. It was saved without some of a running job's values, and reported them as lost.

**Cause.** Followers keep a backup's pin in memory. After a restart they deleted what the job had merged since, and the backup took any object that it could not find for lost.

**Fix.** An object counts as lost only while the ledger still wants it. Otherwise the backup breaks off, leaves no file, and says to take it again. That also covers a new leader that deletes from a bucket. Pinning again would not do: the follower deletes before it is asked.

**Cost.** A backup may have to be repeated if a coordinator restarts during it.

**Test.** `TestABackupCallsOnlyWantedObjectsLost`.
