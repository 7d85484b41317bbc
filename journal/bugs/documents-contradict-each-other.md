# The documents contradict each other

**Found by** a reviewer, a model, in reading them side by side.

**Cause.** Rules were changed on one page, and not on the others that repeat them.

**Fix.** Each point that the reviewer named was read on every page that has it.

| Point | Now |
|---|---|
| A seal while a source is rechecked | Both pages give the same rule. [Its own file](small-pools-wait-or-fail.md) says why. |
| What makes a dispute | `jobs.md` no longer says that any other answer does. |
| What `precision` covers | `flood.md` now says too that only the average always reaches it. |
| Damage to most disks | The table of recovery asks for a restore only where the pool cannot mend itself. |
| The rollback | `guarantees.md` names it. |
| Two invitations, what `recover` waits for, and runs a shard | The pages were found to agree. |

**Cost.** None.

**Test.** No test reads for meaning. The documents have not been read whole since.
