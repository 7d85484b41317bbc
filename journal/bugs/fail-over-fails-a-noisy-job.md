# Fail over fails a noisy job

**Found by** a model, during work that was never released. Release 0.6.0 has it too.

**How it showed.** If most of the fleet has been caught, a change of leader can fail a job that the sound machines were finishing.

**Cause.** Only the leader knows which caught machines are resting. A new one tries them all at once, and a job fails at the 20th wrong answer on probation, even while it advances.

**Fix.** The job fails only if it has also settled no block for 32 shard times, and at least 32 s. A hopeless job fails that much later.

**Test.** `TestAFailOverEndsNoJobThatAdvances`.
