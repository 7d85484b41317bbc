# A seal ran a paused set

**Found by** a tester, a model.

**How it showed.** A screening sweep was paused after one variant had ended. `seal` then set that variant running, while the other stayed paused.

**Cause.** Only a new job got its set's pause. A seal reopens an old one.

**Fix** (`ledger/control.go`). From version 6 of the rules, that job gets the pause too.

**Cost.** Such a seal waits until the set is resumed.

**Test.** `TestASealDoesNotRunAPausedSet`, in `internal/pool`.
