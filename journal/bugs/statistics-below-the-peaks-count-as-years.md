# Statistics below the peaks counted as years

A tester, which was a model, found it in 0.6.0. Rows such as `Mean annual flood` and `Standard deviation` were fitted as two more years.

**Cause.** Only twelve labels were known, and a row whose year was no year was passed over.

**Fix.** In a table that has years, every row must have one, whatever its label says. There is no cost.

**Test.** `TestARowWithoutAYearIsNoRecord`.
