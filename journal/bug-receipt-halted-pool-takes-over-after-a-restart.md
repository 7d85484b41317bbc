# A pool that a receipt halted can take over after a restart

**Found by** a tester, a model. This bug is open.

**How it shows.** If a receipt has halted a replaced pool, `pool new-epoch` is taken just after its restart, though the restored pool runs, and both then confirm jobs.

**Cause.** `WasReplaced` goes by the first reason for a halt, and a leader that has just started has yet to hear its successor.

**A fix to try.** Record the successor's call in the ledger of a pool that has halted already.

**Test.** `scenarios/known-bug-receipt-halted-pool-takes-over-after-a-restart.py` is expected to fail.
