# Fixed bugs lost their tests

**Found by** a reviewer, a model. The journal named 23 tests that no longer exist.

**Cause.** Tests were renamed or deleted with the code that they tried.

**Fix.** For eighteen, the bug's file now names the test that took over, which was found from the commit that removed the old one. Five have no heir, since what they tried is gone. `TestAPoolOfVersion2IsStillToldOfASourceSoThatItRefuses`, `TestAPrivateReportIsNotSentWhereAnOlderLeaderTakesTheSharedOne` and the two on half-upgraded pools needed a node from before 0.5.0. `TestASweepWhoseTableWouldBeRefusedIsNotSubmitted` was about sweeps that were only labels.
