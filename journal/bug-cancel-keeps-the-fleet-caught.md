# Cancel keeps the fleet caught

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** If the job that a faulty vouched machine spoilt was cancelled or deleted, banning that machine clears nobody whom it had caught, which can stop the pool.

**Cause.** `voteBook.acquitIfArbiterBanned` (`internal/pool/ledger/trust.go`) lifts a verdict only when its block is counted again. A job that is cancelled or deleted has dropped its votes (`jobBook.dropVotes`), and the verdict does not say on whose word it was given.

**Test.** `scenarios/known-bug-cancel-keeps-the-fleet-caught.py` is expected to fail.
