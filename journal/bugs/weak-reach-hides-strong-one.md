# A weak reach hid a strong one from the average and its error

**Found** by the model that tested this round's flood fixes. With a meadow's bank that fails in 70% of years, a town's rare breach added $7 a year for $4,400, and the loss was hundreds of standard errors too low.

**Cause.** A year solved one flood on condition that any reach fails, which was nearly always the weak one.

**Fix.** The chance of any failure is divided by which is the strongest reach to fail, and each part has a flood. An inner dike had the same fault, since the flood in which all hold puts no load on it. So each of those floods is divided again among the reaches that only it loads.
A reach that the first flood loads a little, and another's breach much more, is drawn plainly in that other's floods. That has no bias, but more scatter.

**Cost.** A year solves one flood for each reach that could fail in it, where it solved one for all, and more behind inner dikes. A study of one reach costs what it did.

**Test.** `TestAWeakReachDoesNotHideAStrongOne`, `TestAnInnerDikeCountsEvenIfNoYearBreaksIt` and `TestWaysToFailGiveEachReachItsChance`.
