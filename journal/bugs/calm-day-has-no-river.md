# A calm day had no river

A tester, which was a model, found it in 0.6.0. A `flow` column that started at 0 left the channel dry, so a point in it was priced every year: 199,000 for 5,900.

**Cause.** The calm day took a column's lowest row, whatever that was.

**Fix.** A lowest row of 0 says nothing of the usual flow, and no calm day has under a fiftieth of the peak unless the study says so. [calm-day.md](../calm-day.md) has the rule, its cost and the other options.

**Test.** `TestEveryKindOfInflowHasACalmDay`.
