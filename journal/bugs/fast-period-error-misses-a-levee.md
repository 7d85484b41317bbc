# Fast mode's error of a period missed a levee

A tester, which was a model, found it in 0.6.0. The 100-year loss ran from 59,000 to 716,000 by the seed, with a stated error of 37,000.

**Cause.** The error took the curve's mean slope over a fifth of the rank, which spread a levee's leap over 400 years where the count was in doubt by 16.

**Fix.** It reads the curve at the ends of the count's own interval and takes the further side, as full mode does. That study now states 198,000 for a scatter of 154,000. On a smooth curve the error of the 100-year loss is about 1.3 times its scatter, so a `precision` may take more years. Reading only whole ranks held in 89.5% of seeds at the second rank, so the line between two ranks counts as well.

**Test.** `TestTheErrorsOfStratifiedYearsHold` compares 200 seeds on eight formulas with their integrals.
