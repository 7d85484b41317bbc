# A pool that was founded again ignored every receipt

**Found** by the tester of the operator's tools.

**How it showed.** All coordinators started on empty folders. An analyst showed the receipt of a sealed job, and the pool went on.

**Cause.** A founding takes the date as its epoch, and any receipt of an earlier epoch counted as answered for by an operator.

**Fix.** The ledger keeps its first epoch. While that lasts, an earlier receipt halts the pool. The coordinators' [notes](first-coordinator-founds-again.md) mostly keep such a pool from starting at all.

**Cost.** A pool that is started afresh on purpose with its old keys needs one `pool new-epoch`. The field belongs to version 4 of the rules.

**Test.** `TestAPoolThatIsFoundedAgainAnswersForEarlierReceipts`, in `internal/api`.
