<<<<<<< HEAD
# Cancel keeps the fleet caught

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** If the job that a faulty vouched machine spoilt was cancelled or deleted, banning that machine clears nobody whom it had caught, which can stop the pool.

**Cause.** `voteBook.acquitIfArbiterBanned` (`internal/pool/ledger/trust.go`) lifts a verdict only when its block is counted again. A job that is cancelled or deleted has dropped its votes (`jobBook.dropVotes`), and the verdict does not say on whose word it was given.

**Test.** `scenarios/known-bug-cancel-keeps-the-fleet-caught.py` is expected to fail.
=======
# A faulty vouched machine's ban cleared nobody once the job was cancelled

**Found by** a tester, a model. Every sound machine stayed caught, and no job ran again.

**Cause.** A verdict was lifted only when its block was counted again, and a cancelled or deleted job has no blocks.

**Fix.** A verdict names the vouched machines behind it, unless the volunteers' votes would have given it alone. It is lifted once all of those have been banned. For a machine that is on probation at the rise to version 6 of the rules, the verdict names every vouched machine.

**Cost.** A true liar that only the banned machine had overruled is cleared too.

**Tests.** `TestLives` and `TestABanClearsThemEvenIfTheJobIsGone`.
>>>>>>> 9c85773c (Let a faulty engine or vouched machine harm no seal and no sound worker)
