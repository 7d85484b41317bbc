# A calm level filled a lagoon

A tester, which was a model, found it in attacking [the calm day's rule](../calm-day.md), which caused it. Given its true `sea.calm_level`, a study left out a house by a lagoon that no tide reaches: 43 for 158,000.

**Cause.** The calm sea was the storm, cut off at that level. A surge lifts low water too, so that was a high tide which stood for most of a day.

**Fix.** The calm sea is a tide of its own, between the table's lowest level and the high tide. Its period is 12.42 hours.

**Test.** `TestTheTideOfACalmDayKeepsTurning`.
