# A start deleted what a spare would mend

**Found by** a tester, a model, in attacking [an earlier fix](damaged-record-voids-a-store.md).

**How it shows.** After a bad bit in a store's list of files, a failed start deleted the newest tables.

**Cause.** Pebble takes a bad record for the list's end, and deletes every file that is not listed.

**Fix.** A start first puts the spare in the list's place, if that has more sound records.

**Cost.** Such damage is mended without a word. Tests that break a store by its list now break the spare too.

**Test.** `TestAStartAfterDamageDeletesNothingThatARestoreNeeds`, in `internal/replica/kv`.
