# A polder behind a narrow culvert lost nothing

A tester, which was a model, found it in [the fix for a slow polder](slow-polder-counts-as-settled.md). Behind a culvert of 0.3 m a study stated 0 ± 0, and 34,887 with floods of 700 hours. With culverts of 0.45 to 0.9 m it was refused.

**Cause.** A steady flood ended at its 96th hour, and its later loss was taken 12 hours after that. The water had yet to reach a floor.

**Fix.** A steady flood that is still rising at a culvert goes on for up to 1,000 hours, the longest that a study can ask for. Other floods keep 96: over a bank a polder fills slowly only in a narrow range of sizes, and such a flood would take ten times as long for little. That study now states 32,027 ± 4,541, and those with 0.45 and 0.9 m give 34,490 and 35,398. [A yet slower rise](trickle-fills-a-polder-unseen.md) is still missed.

The refusal of an unsettled flood also advised leaving `duration_hours` out, even where that gives a flood less time. It now does so only under 96 hours.

**What failed.** The first fix gave those hours to every flood of a study that has a culvert anywhere. A tester, also a model, added a scenario with one, and the baseline was computed again and went from 453 to 504. Giving them only to that scenario would have made that the culvert's doing. The second fix counted any rise at a culvert's ends, so a drain whose flap stays shut seemed to add 113 to 452. Only the end that water flows to counts now. `TestACulvertThatFillsNothingLengthensNoFlood` checks all three.

**Cost.** Only a flood that is still rising at a culvert in its 96th hour runs longer, by up to ten times.

**Tests.** `TestASteadyFloodGoesOnForWeeksBehindANarrowCulvert` failed without the fix, and `TestASteadyFloodIsAdvisedOnlyWhatGivesItMoreTime` has the advice. `TestASteadyFloodGoesOnWhileAMeadowFillsByMillimetres` took a flood of 96 hours for the settled one, which was 5 cm short. It now takes one of 400.
