# A restore that was given up halts the chosen pool

**Found by** a tester, a model, in trying [the fix that caused it](bug-given-up-restore-is-never-halted.md). This bug is open.

**How it shows.** The operator stops a restore, and gives the old pool a new epoch. When the restore comes back, the chosen pool halts and the restore confirms jobs. That takes a restore which had a new epoch after it halted the old pool, or which the old pool never heard.

**Cause.** A pool records the epochs that it has given up, and not the restores. So `Claim.YieldsTo` goes on to decide for the restore.

**Why the fix stays.** Before it, both pools confirmed jobs. The halted pool keeps its data.

**A fix to try.** Record the restore's own number. That would mend the first case.

**Test.** `scenarios/known-bug-given-up-restore-halts-the-chosen-pool.py` is expected to fail.
