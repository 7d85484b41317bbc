# A keyed submission did not replace a lost input

The tester of the rules found this. Every disk lost a job's input, and `submit --key` sent it again. `doctor` still named the loss, and the new copy went with the next deletion or sweep.

**Cause.** The ledger returned the earlier job before it moved any job to the new packs.

**Fix.** From version 4 of the rules, a repeat of a key moves them too, and marks its uploads as arrived.

**Cost.** None.

**Test.** `TestSubmittingAJobAgainWithItsKeyReplacesAllThatItLost` in `internal/api`.
