# While the epoch is ahead of the clock, new keys void the old receipts

**Found by** a tester, a model, in trying [the fix for epochs that are ahead](future-epoch-halts-for-good.md).

**How it shows.** A pool is restored on a clock that is ten hours ahead. Its disks are copied, a job is sealed, and the keys are replaced. On the copies, the job is running again, and the analyst's receipt does not halt the pool.

**Cause.** A retired key's receipt counts only if its epoch is no later than the key's end, so that one new epoch voids whatever a thief can forge. That takes an epoch for a date.

**Fix.** No epoch is a date any more. The ledger keeps how many keys were retired when its epoch began, and only their receipts are void. See [timeline.md](../timeline.md).

**Test.** `scenarios/future-epoch-voids-old-receipts.py`, and `TestARetiredKeysReceiptsCountUntilTheNextEpoch` in `internal/api`.
