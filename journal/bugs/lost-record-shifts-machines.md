# A lost record shifts the machines that the log adds

This bug is open.

**Found by** a tester, a model, in reading the code. A test of the restore's steps shows it for a ban. It was not tried on real processes.

**How it shows.** Damage that no spare mends takes an invitation, and the log has a machine that joined with it. The restore, which needs `--accept-loss`, then gives the log's later votes and bans of new machines to other machines. A lost machine that the log lets into a group has the same effect.

**Cause.** The log names a machine by its place in the order of joining. A joining that is now refused, or that now makes a new machine, moves every later place.

**A fix to try.** The restore could end the log before the first joining that goes otherwise, and name the rest as lost.

**Test.** `TestKnownBug_lost_record_shifts_machines`, in `internal/coordinator/backup`, is expected to fail.
