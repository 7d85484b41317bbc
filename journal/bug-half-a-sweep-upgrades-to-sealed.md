# Half a sweep was sealed after an upgrade

A tester, a model, found this. A sweep of 0.5.0 that had broken off after two of four variants was shown as sealed and 100% done.

**Cause.** A set that was gathered from labels never expected more jobs.

**Fix,** from version 6 of the rules. It expects them until each place has one. The entry that raises the rules mends the sweeps that 0.6.0 has gathered.

**Cost.** Such a sweep is `running` until it is submitted again or cancelled.

**Tests.** `TestAStoredSweepThatBrokeOffWaitsForItsOtherVariants` fails without the fix, and the tester's script passes.
