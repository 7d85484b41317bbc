# A restore that was given up was never halted

**Found by** a tester, a model, in attacking [an earlier fix](halted-pool-is-ready.md).

**How it showed.** The operator chose the old pool with `pool new-epoch`. The restored one was started again, and confirmed jobs too. So did both if the old pool came back in as late a generation as the restore.

**Cause.** The restore called the chosen pool, which did not answer. And only generations were compared, which say nothing of a history that no node could tell of.

**What failed.** A leader told any caller of an earlier generation that it had been replaced. A tester showed that a stale pool then halts its own restore, if it had gone two generations past the backup. So that was taken back.

**Fix.** The roster lists the restores that its data has gone through, and the ledger the epochs that a new epoch has given up. A leader answers a call, and both sides apply `Claim.YieldsTo`:

1. A group halts if the other has given up its very epoch.
2. Otherwise the group that the other was restored from halts, whatever its generation.
3. Between other restores the earlier generation halts, as it would on the other's receipt. If they share one, both halt.

So of two groups that meet, at most one goes on.

| Other option | Why not |
|---|---|
| The epoch with the later date goes on | It is right in every case while the clocks are. But a wrong clock would choose the stale pool, and the epochs of earlier rules have no date in the ledger. |
| Both halt unless one has given the other up | Every stale pool that came back would stop its sound restore. |

**Cost.** In two cases nothing records the operator's choice, and the pool that they want is halted, where both used to go on. One is a new epoch of the old pool [before it has heard of the restore](given-up-restore-halts-the-chosen-pool.md), from a call or a receipt. The other is an earlier restore of the same backup that comes back in as late a generation, which has [a cause of its own](two-restores-share-a-generation.md). The halt names the other pool. Stop that, and run `pool new-epoch`.

**Tests.** `TestARestoreThatWasGivenUpHaltsOnceItCalls`, `TestARestoreHaltsItsSourceHoweverManyEpochsThatHasHad` and `TestTwoRestoresOfOneGenerationBothHaltOnceTheyMeet`, in `internal/node`. `TestOfTwoGroupsOneHaltsAndNeverTheOneThatWasJustChosenOverTheOther`, in `internal/timeline`, draws 500 families of restores.
