# A damaged record can make a whole store useless to a restore

**This bug is open.** It is what the fix of [flawed-store-cannot-be-saved](bug-flawed-store-cannot-be-saved.md) has left.

**Found by** that fix's author, a model, with the seeded test of damage.

**How it shows.** Damage hits a record other than values, votes, the index or the audit log, or the files that list a store's contents. No other store is of the same log index, and no log reaches back to a sound one or to the founding. The restore then takes an earlier ledger, and says so. Without one it fails. The same holds for a backup of such a store, and for one of format 2 whose snapshot is damaged there.

**Cause.** Those records refer to each other, and the ledger cannot be loaded or run without any one of them.

**What was tried.** Each kind that belongs to one job is done without: see [salvage.md](salvage.md).

**Left to try.** Take the lost records from an earlier store, drop whatever then refers to nothing, and name those jobs. A backup of a flawed store could also carry the log.

**Test.** `TestKnownBug_damaged_record_voids_a_store`.
