# A calm day had no tide

A tester, which was a model, found it in 0.6.0. A tide table that started at low water left a point on the mud flat priced every year: 148,000 for 6,100.

**Cause.** A sea that is not drawn may hold a storm, so only its first row counted.

**Fix.** The tide is read off the table's deepest ebb. Where the table cannot tell a tide from a storm, and that matters, the study asks for `sea.calm_level`. [calm-day.md](../calm-day.md) has the rule, its cost and the other options.

**Test.** `TestEveryKindOfSeaHasACalmDay`.
