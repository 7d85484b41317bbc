# Unknown total runs as a case

**Found by** a model, in trying an earlier fix.

**How it shows.** A row of totals runs as a case if it adds up only two cases, or round numbers that are few or rise in steps, and its label is not a word for a total that Tidepool knows.

So does a first row `Total` or a last row `Average` whose figures are not the others' sum or mean, as a weighted one's are not, an average of only two cases, a row `Average` below each of several groups, and rows such as `Min` and `Max` with no average beside them. [A rule for those two was taken out again](average-above-max-runs-as-a-case.md). A footnote or a row of units runs if its cells in the used columns are empty or `-`, since a case may have such cells too, as `baseline,-,-` does.

**Cause.** A sum alone proves little, since durations of 1, 2, 3 and 6 hours are ordinary. This is what [an earlier fix](table-runs-its-row-of-totals.md) left.

**What was tried.** A last row is now also refused if it is the exact sum of three or more numbers that are not round, such as 41.3, 92.7 and 50.2: the sum is at least 100 times their common divisor. `whole`, `entire` and `aggregate` now count as words for a total.

**Why no rule could find it.** `basin,180` below 40, 90 and 50 differs from `west,180` only in the meaning of a word. Any rule that refuses the first refuses that ordinary table too.

**Fix.** The job file [says how many cases there are](../declared-tables.md), and the rules are gone. It costs every job file with a table one more line.

**Test.** `TestARowThatIsNoCaseIsRefused`, in `jobfile`.
