# An archived liar's friends went free

**Found by** a tester, a model, in reading `ledger/recall.go`.

**How it showed.** A ban had an archived block rechecked, and the job was disputed. The others who had given the wrong answer were not caught, so their other blocks were not rechecked. Nor was a checker who had upheld a lie, in any job.

**Cause.** Only a block's votes were judged. A recall brought a block back without them, and a check that agrees is no vote.

**Fix** (`ledger/upholders.go`). From version 6 of the rules, a recall names the block's backers from all parts of the archive. They and its checkers are caught if the sealed answer is overturned, even if they now answer rightly, and are cleared if it is restored. A job with a faulty engine excuses them.
We did not bring them back as votes, since two of them could then uphold their own lie. Nor do we look them up only after a dispute, since the archive may be gone by then.

**Cost.** The archive of a job that has suspect blocks is read twice, before the first is recalled.

**Tests.** `TestAllWhoUpheldALieAreCaughtAndAreClearedIfItWasNone` and `TestAnArchivedLiarIsCaughtThoughItAnswersItsRecheckRightly`.
