# A lost record shifts the machines that the log adds

**Found by** a tester, a model, in reading the code. A test of the restore's steps shows it for a ban. It was not tried on real processes.

**How it showed.** Damage that no spare mends takes an invitation, and the log has a machine that joined with it. The restore, which needs `--accept-loss`, then gives the log's later votes and bans of new machines to other machines. A lost machine that the log lets into a group has the same effect.

**Cause.** The log names a machine by its place in the order of joining. A joining that is now refused, or that now makes a new machine, moves every later place.

**Fix.** If a record of an invitation, a machine, an owner, an account or a request may be lost, the restore ends the log before its first joining. It says how many entries it gives up, and names the jobs that they made or ended. It does not try to tell which joinings would go as before, since the log does not say how they went.

**Cost.** Such a restore can lose the entries that its store lacks, which are usually the last 10 s.

**Test.** `TestALostRecordGivesNoMachineAnothersBan`, in `internal/coordinator/backup`.
