# A rare loss's error passed the town's value

A tester, which was a model, found it. A loss of 214,742 had an error of 4,343,368.

**Cause.** Beyond the rarest flood on split cells, the error grew with the loss, though that flood did next to no damage.

**Fix.** It grows no larger than the loss, and [a rarer flood is solved](town-dry-at-500-years-has-no-cell-error.md). That loss now has errors of 73,754.

**Test.** `TestAnErrorBeyondTheRarestSplitFloodGrowsNoLargerThanItsFigure`.
