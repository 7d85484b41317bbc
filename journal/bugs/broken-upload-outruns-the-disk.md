# An upload on a breaking link gave up before the pool had stored its part

**Found by** `TestTransfersResume`, which failed now and then on a busy machine.

**How it showed.** `submit` ended with "the pool is unavailable: use of closed network connection", though each connection had carried 3 MiB.

**Cause.** The pool stores what came of a broken batch. The client asked what was missing 0.1 s later, and gave up after five answers with nothing new. So a pool that took a second to store a batch looked like one that stores nothing. This is inferred for the test's failures: they did not come back in 48 runs, but a mock pool that is slow to store gives the same message.

**Fix.** The pause doubles from 0.2 s, to 6.2 s in all.

**Cost.** An upload that gets nowhere is refused 5.7 s later.

**Test.** `TestABrokenUploadWaitsForASlowPoolToStoreWhatCame`, which failed without the fix.
