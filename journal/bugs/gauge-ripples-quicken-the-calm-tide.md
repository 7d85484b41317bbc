# A gauge's ripples quickened the calm tide

A tester, which was a model, found it. With 3 cm of noise in a sea's record, a boathouse was priced: 348,000 for 18,600.

**Cause.** [The calm tide](calm-level-fills-a-lagoon.md) took its period from how often the table crossed its middle level.

**Fix.** That rule is gone, and the period is always 12.42 hours.

**Test.** `TestRipplesInATableDoNotQuickenTheCalmTide`.
