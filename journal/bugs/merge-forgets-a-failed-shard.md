# `replay --merge` forgot a shard that failed

**Found by** a tester of the clients, a model, as a lead that it had no time to try. The test below then showed it.

**How it showed.** A part's replay said MISMATCH, because a shard failed where the export has a value. The merge of its record said only that a part was unfinished. After a later run that matched, as on another engine, it said MATCH.

**Cause.** Only a subtree that had a value got a line in the record.

**Fix.** A subtree with no value gets a line too, with a hash of zeros.

**Cost.** None.

**Test.** `TestARecordKeepsAShardThatFailed`, which failed in both ways without the fix.
