# Sound seal can still be disputed

**Found by** a reviewer, a model, in reading [an earlier record](sound-seal-is-disputed.md).

**How it showed.** Wrong machines can get a right seal disputed, above all in a small pool, and nothing lifts a dispute.

**Cause.** Once every owner has been asked, an ordinary quorum makes a dispute, and the ledger keeps it for good.

**Fix** (`ledger/vindication.go`). From version 6 of the rules, a job marks its contradicted blocks, and `doctor` names their dissenters. The dispute ends once those are all banned, and each block has a quorum for the sealed answer
that is vouched for, or has overturned the block again. The jobs that rest on it are cleared with it, and the audit log says so.

| Option | Why not |
|---|---|
| Ask for more owners before a dispute | Two against two look the same whichever pair is wrong, so a small pool's wrong seal would stand. |
| Lift it when the sealed answer has a quorum again | The liars behind a wrong seal could lift their own dispute. |
| Lift it on a vouched vote alone | A faulty vouched machine may have sealed the job. |

A tester, a model, found two faults in the first version. It listed the blocks in the job's record, and gave up past 1,024. And it left the dispute on a failed job, whose kept shards could then not be stopped.
`TestALargeDisputeIsLiftedFromAFailedReaderToo` shows both.

**Cost.** A dispute is no longer always for good. It [still is](right-seal-stays-disputed.md) once the job's votes are dropped, and a job that has failed for it stays failed.

**Test.** The transcripts `dispute-is-lifted.txt` and `overturned-seal-is-restored.txt`.
