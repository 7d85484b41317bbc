# `replay --merge` could hide a mismatch

**Found by** a tester, a model, as a lead that it had no time to try. The test below then showed it.

**How it showed.** A record had one engine's mismatch for a subtree, and after it another engine's match. The merge said MATCH. With the same lines in two files, it failed.

**Cause.** Only a file's last line for each subtree was kept.

**Fix.** Every line counts.

**Cost.** After a machine's passing fault, its part must be run again into a new record.

**Test.** `TestALaterLineOfARecordHidesNoMismatch`.
