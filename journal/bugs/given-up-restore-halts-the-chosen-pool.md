# A restore that was given up halted the chosen pool

**Found by** a tester, a model, in trying [the fix that caused it](given-up-restore-is-never-halted.md).

**How it showed.** The operator stopped a restore, and gave the old pool a new epoch. When the restore came back, the chosen pool halted and the restore confirmed jobs. That took a restore which had a new epoch after it halted the old pool, or which the old pool never heard.

**Cause.** Where neither pool had heard of the other's epoch, the rules chose between them: by which was restored from which, by their generations, and in release 0.7.0 also by their dates. With a wrong clock, or an earlier release's backup, the restore went on.

**Fix.** [Nothing chooses any more](../no-guess-of-history.md). A pool that meets another halts, unless an operator has given up the other's very epoch.

**Cost.** The chosen pool halts too, and loses nothing. So does a sound restore whose source has had an epoch that the restore knows nothing of.

**Why that halt is needed.** Take two runs with one backup. In the first, the old pool gets a new epoch, is switched off, and is then restored elsewhere. In the second, it is restored first, the restore is switched off, and the old pool then gets its new epoch. No node sees both events. The restore is meant in the first run, and the old pool in the second. Only the dates differ, and with wrong clocks not even those.

**Tests.** `TestNoGroupGoesOnBesideOneThatWasChosenAfterIt`, in `internal/pool/ledger`, draws 200 histories with wrong clocks. `TestARestoreHaltsIfItsSourceWasChosenLaterWithoutHearingIt` and `TestARestoreGoesOnBesideTheEpochThatItHasReplaced`, in `internal/node`. `scenarios/given-up-restore-halts-the-chosen-pool.py`.
