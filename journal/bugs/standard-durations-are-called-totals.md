# Standard durations were called totals

A tester, a model, found this in an unreleased fix. Tables were refused that ended in 1, 2, 3, 6, 12 and 24 hours, in a breach called `total`, or in an empty note.

**Cause.** [Each sign of a total](table-runs-its-row-of-totals.md) counted alone.

**Fix.** A sum that is the next step of a rising series is no sign, and neither is an empty note. A label after the first cell needs a sum or an empty cell beside it.

**Test.** `TestOrdinaryColumnsPassAsTheyAreWritten`.
