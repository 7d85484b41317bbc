# A return period's error of the cells misjudges a breach

The coverage test showed a 25-year error that was [7 to 9 times too wide](period-error-is-far-too-wide.md), and the model that looked into it found the narrow ones.

**How it shows.** Behind a dike that seldom fails, a 10-year loss of 36 states an error of 12,731, and moves by 7 on smaller cells. Behind one that fails abruptly, a 25-year loss of 1,822 ± 5,352 was 43,000 on them.

**Causes.** A period takes the error of the floods beside it with the weakest levees, even if none fails so often. And smaller cells change how often a levee fails, which was priced only on floods whose levees hold.

**The first fix.** That change of chance is also priced on the years' own losses, which leap where a breach begins to count. It counts up to an eighth there, and the second figure's error now holds.

At first it had no such limit. A tester, also a model, found that near the end of a light-tailed fit, any reach then made the error the whole loss. `TestALeveeThatNeverFailsLeavesAReturnPeriodsErrorOfTheCellsSmall` has that site.

**What that left.** The wide errors, and narrow ones where the cells change a breach's chance by over an eighth. One 50-year loss of 5,876 ± 13,887 is 71,400 on cells of a third of the size.

**Tried.** I also cut a breached flood's error down by the period's loss as a share of that flood's. These are 84 losses on 12 sites, with 1,024 years, and before that limit.

| The error | Passed on smaller cells | Over five times too wide |
|---|---|---|
| Before | 3 | 15 |
| **With the years' own losses** | **1** | **16** |
| And cut down so | 1 | 13 |

It mends few, and the error of the cells that was passed fell from 13,530 to 1,660. So it was not kept.

**The second fix.** I ran eight dikes that fail once in 8 to 250 years, with 1,024 years each. The loss on cells of a third of the size was nearly always the study's own curve, read at a period up to a quarter longer. So the cells move the curve sideways, and at a leap no error around one figure is fair.

- Where failures are too rare to decide a period, it takes its error from the floods whose levees hold. That ends the wide errors: the 10-year loss of 36 states 142.
- Elsewhere the error takes in a change of chance by the measured factor, held between 1.25 and 2.
- If that spans more than a threefold loss, the study gives the two ends and no figure, as it does for a wall that it cannot judge.

Such a period at first lost its 90% range too, so that the leap's two ends passed for all of its doubt. And a `precision` still gave its figure. Now the range stays, and the precision leaves it out.

The eight dikes share one site, and the factors were chosen on it.

**Cost.** A study with levees that fail may lose a figure or two. Periods just past a leap have wider errors.

**Tests.** `TestAReturnPeriodsErrorOfTheCellsTakesInABreachThatNearlyDecidesIt` and `TestAReturnPeriodsLossHasAFairErrorOrIsWithheldWhereALeveeBeginsToFail`.
