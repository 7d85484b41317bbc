# Four votes stalled a recheck

A tester, a model, found this. [A fix](budget-helps-colluders.md) caused it. A job that had needed four votes needed them in its rechecks too, and stayed in doubt once three owners were left.

**Fix.** The rule ends with the seal. That costs nothing.

**Tests.** `TestARecheckNeedsNoFourthVote` fails without the fix, and the tester's script passes.
