# Fail over fails a noisy job

This bug is open, and no fix has been tried here.

**Found by** a model, during work that was never released. Release 0.6.0 has it too.

**How it shows.** If most of the fleet has been caught, a change of leader can fail a job that the sound machines were finishing.

**Cause.** Only the leader knows which caught machines are resting. A new one tries them all at once, and a job fails at the 20th wrong answer on probation, even while it advances.

**A fix to try.** Fail it only if it has also settled no block for a while. The unreleased commit 9a120605 has such a fix.

**Test.** `TestKnownBug_fail_over_fails_a_noisy_job`, in `internal/lab/fleetsim`, is expected to fail.
