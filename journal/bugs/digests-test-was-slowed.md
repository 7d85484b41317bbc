# The test of digests was slowed

**Found by** a reviewer, a model, in reading the tests' history.

**How it showed.** `TestAMemberThatKeepsDifferingStaysOutUntilItIsRestarted` wrote until the member gave up, and slept between writes. Digests that came flat out were dropped before the peers had told theirs.

**Cause.** The test's machine gives a digest for each entry, where a leader asks for one a second.

**Fix.** The test writes once before the rebuilding and once after it, and does not sleep. Each time, one digest must be enough. A member that lags by over eight digests is still compared only once it has caught up.
