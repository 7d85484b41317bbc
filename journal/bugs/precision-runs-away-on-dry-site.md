# A precision ran on to billions of years where the loss is nil

**Found** by the model that tested this round's flood fixes. For one building above every flood of a million years, the rounds grew tenfold without end. 0.4.0 ended at once.

**Cause.** A rare year wetted the building, so the error was above zero, and no share of a loss of zero is.

**Fix.** If no year has a loss, and the rare years have one less than once in 50,000 years, the rounds end. The results give 0 with its standard error.

**Cost.** A loss that is rarer than that shows only in the error, unless the study sets `years`.

**Test.** `TestPrecisionEndsWhereNoYearHasALoss`.
