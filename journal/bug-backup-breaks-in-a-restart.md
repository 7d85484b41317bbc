# Backup breaks in a restart

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-backup-across-restarts.md).

**How it shows.** A backup can break off if a coordinator restarts during it.

**Cause.** Followers keep a backup's pin only in memory, so after a restart they delete what a running job has merged since.

**A fix to try.** Put the pin in the ledger, with an end.

**Test.** `scenarios/known-bug-backup-breaks-in-a-restart.py` is expected to fail.
