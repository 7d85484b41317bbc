# A still tide drowned a polder

A tester, which was a model, found it in attacking [the calm day's rule](../calm-day.md), which caused it. A creek drains through a flap at each low water. A dry house beside it was left out: 541 for 164,556.

**Cause.** After the table's last row the calm sea stood at mid-tide, for up to 30 days. The flap never opened, and the calm flow filled the polder.

**Fix.** The tide keeps turning for as long as the day lasts. The 30 days are now [solved at low water](calm-flow-still-stops-at-a-lake.md).

**Test.** `TestTheTideOfACalmDayKeepsTurning`.
