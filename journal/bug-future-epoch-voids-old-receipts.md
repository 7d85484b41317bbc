# While the epoch is ahead of the clock, new keys void the old receipts

Open.

**Found by** a tester, a model, in trying [the fix for epochs that are ahead](bug-future-epoch-halts-for-good.md).

**How it shows.** A pool is restored on a clock that is ten hours ahead. Its disks are copied, a job is sealed, and the keys are replaced. On the copies, the job is running again, and the analyst's receipt does not halt the pool.

**Cause.** A retired key's receipt counts only if its epoch is no later than the key's end, so that one new epoch voids whatever a thief can forge. That takes an epoch for a date.

**Why it is open.** It was found too late, and no code was tried. `keys.toml` could keep the pool's epoch beside each key's end, which changes a published format. Moving the end itself up to the epoch would let the old key sign seals until then.

**Test.** `bugs/future-epoch-voids-old-receipts.py` is expected to fail.
