# Volunteers could dispute an archived vouched job

**Found by** the work on [the archive's backers](archive-forgets-volunteers-of-vouched-job.md), which caused it.

**How it showed.** A vouched job is archived, every vouched machine leaves, and one of its volunteer backers is banned. Three volunteers who are wrong alike then dispute it. Its hash stays right.

**Cause.** A recalled block had none of its old votes, so nothing showed that a vouched one still stood.

**Fix.** A vouched job's archive marks which backers were vouched for. The leader gathers those from all its parts, since a block that was rechecked is in several, and a recall gives them to the block.
While one stands it weighs against a dispute, as in a job that has its votes. It settles nothing: the archive lacks its class, so that would let a bug of one class uphold itself.

**Cost.** Three or four bytes more for each block of a vouched job's archive, and one more reading of it before a recall. If no vouched machine is left, the recheck waits for one, and `check-seal` shows that.

**Tests.** `TestVolunteersDisputeAnArchivedVouchedJobOnlyOnceItsVouchedVotesAreVoid` and `TestEachRecalledBlockHasItsOwnVouchedVote`.
