# The test of digests was slowed

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** `TestAMemberThatKeepsDifferingStaysOutUntilItIsRestarted` sleeps between writes, since digests that came flat out were dropped before the peers had told theirs.

**A fix to try.** Keep one digest until every peer has answered for it.
