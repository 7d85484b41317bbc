# A restore that was given up halted the chosen pool

Part of this bug is open.

**Found by** a tester, a model, in trying [the fix that caused it](given-up-restore-is-never-halted.md).

**How it showed.** The operator stopped a restore, and gave the old pool a new epoch. When the restore came back, the chosen pool halted and the restore confirmed jobs. That took a restore which had a new epoch after it halted the old pool, or which the old pool never heard.

**Cause.** A pool knew what it had given up by one epoch. For any other, `Claim.YieldsTo` decided for the restore.

**Fix.** A claim now has the group's own earlier epochs, and the date of its last.

1. A group that was given up in any of its epochs halts, unless it has since been chosen over a later generation.
2. A group whose epoch has the earlier date halts as well, unless it has given up the other's very epoch. So a date can only add a halt.

| Other option | Why not |
|---|---|
| Record the restore's own number | A receipt does not carry it, so a pool that only a receipt had halted would not know it. |
| The first rule alone | An operator who goes back to the restore with a new epoch would find it halted, and the stale pool at work. |
| The later date goes on | A wrong clock would let a stale pool confirm jobs after an ordinary restore. |
| Both halt whenever the old pool is in an epoch that the restore has not heard of | A stale pool would stop its sound restore, which a tester has shown before. |

**Cost.** The pool's record takes 8 bytes for each epoch. A wrong clock can halt a sound restore along with its source, if that had a new epoch after the backup.

**What stays, and why no fix is possible.** Take two runs with one backup. In the first, the old pool gets a new epoch, is switched off, and is then restored elsewhere. In the second, it is restored first, the restore is switched off, and the old pool then gets its new epoch. No node sees both events. The restore must go on in the first run, and the old pool in the second. Only the dates differ, and with wrong clocks not even those. So both halt in the second run, and the restore goes on if the clocks make that look like the first. It also does so if either epoch began under earlier rules, which keep no date. That includes every restore of an earlier release's backup. A receipt of an epoch that the chosen pool has not passed still halts it, as after any rollback.

**Tests.** `TestThePoolThatWasChosenLastNeverHaltsForOneThatGoesOn`, in `internal/pool/ledger`, draws 200 histories, half of them with wrong clocks. It fails without either rule. `TestARestoreHaltsIfItsSourceWasChosenLaterWithoutHearingIt`, in `internal/node`. `scenarios/known-bug-given-up-restore-halts-the-chosen-pool.py` fails on what stays.
