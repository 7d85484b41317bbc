# A return period's error of the cells misjudges a breach

This bug is partly open. The coverage test showed a 25-year error that was [7 to 9 times too wide](period-error-is-far-too-wide.md), and the model that looked into it found the narrow ones.

**How it shows.** Behind a dike that seldom fails, a 10-year loss of 36 states an error of 12,731, and moves by 7 on smaller cells. Behind one that fails abruptly, a 25-year loss of 1,822 ± 5,352 was 43,000 on them.

**Causes.** A period takes the error of the floods beside it with the weakest levees, even if none fails so often. And smaller cells change how often a levee fails, which was priced only on floods whose levees hold.

**Fix.** That change of chance is also priced on the years' own losses, which leap where a breach begins to count. It counts up to an eighth there, and the second figure's error now holds.

At first it had no such limit. A tester, also a model, found that near the end of a light-tailed fit, any reach then made the error the whole loss. `TestALeveeThatNeverFailsLeavesAReturnPeriodsErrorOfTheCellsSmall` has that site.

**What is left.** The wide errors, and narrow ones where the cells change a breach's chance by over an eighth. One 50-year loss of 5,876 ± 13,887 is 71,400 on cells of a third of the size.

**Tried.** I also cut a breached flood's error down by the period's loss as a share of that flood's. These are 84 losses on 12 sites, with 1,024 years, and before that limit.

| The error | Passed on smaller cells | Over five times too wide |
|---|---|---|
| Before | 3 | 15 |
| **With the years' own losses** | **1** | **16** |
| And cut down so | 1 | 13 |

It mends few, and the error of the cells that was passed fell from 13,530 to 1,660. So it was not kept.

**Cost.** Where levees can fail, some periods' errors of the cells grow from about 2% to about 7%.

**Tests.** `TestAReturnPeriodsErrorOfTheCellsTakesInABreachThatNearlyDecidesIt` failed without the fix. `TestKnownBug_period_error_misjudges_a_breach` is expected to fail.
