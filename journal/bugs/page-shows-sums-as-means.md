# The page showed sums as means

A tester, a model, found this in 0.6.0. It showed a mean's count, sum and sum of squares, and drew a histogram's header as a spike.

**Cause.** The preview knew nothing of summaries.

**Fix.** It reads them with package `sheet`, as `outputs` does, and shows means with their errors, or quantiles beside the bins' counts.

**Test.** `TestAPreviewShowsFiguresInPlaceOfTheirSums`.
