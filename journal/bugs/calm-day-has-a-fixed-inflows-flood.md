# A calm day had a fixed inflow's whole flood

A tester, which was a model, found it in 0.6.0. With `flow = 300`, six sound houses on the bank were left out, and the loss was 0 for 269,000.

**Cause.** The calm day scaled only the part of a flow that follows the year's peak.

**Fix.** Every inflow's calm flow is now a share of its peak, unless the study gives it. [calm-day.md](../calm-day.md) has the rule, its cost and the other options.

**Test.** `TestEveryKindOfInflowHasACalmDay`.
