# A seal ran in a study's former group

**Found by** a tester, a model. No release had it. A job was screened in one group, its study moved to another, and `seal` ran it on the first group's machines.

**Cause.** [The fix for a waiting reader](reader-waits-for-a-refused-seal.md) lifted the refusal for every job, and not only for those that can run in the new group.

**Fix** (`ledger/groups.go`). Such a seal is refused again. So is a reader that would need it, and one that is under way fails with its first shards kept.

**Test.** `TestAJobOfAStudysFormerGroupIsNotSealedAndNobodyWaitsForThat`.
