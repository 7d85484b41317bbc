# A row of averages ran as a case

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it showed.** A table of eight storms that ended in Average, Min and Max sealed eleven cases. A last row of averages also passed if it was rounded by over 1%, or if a case was 0. So did a first row of totals that was rounded as much.

**Cause.** Only the last row was judged, with no allowance for rounding, and the mean left zeros out.

**Fix** (`jobfile/averages.go`). Rows such as Min and Max count neither towards the mean nor as cases below it. Zeros count, and both kinds of row may be rounded. The tester then showed a label `Average rain`, and Min and Max with no average. Both are now refused too, the second only if those rows hold just the least and the greatest of a column.

**Not chosen.** To judge every row would refuse a table with a dry, an average and a wet year for each of several sites.

**Cost.** Checking a table of two million rows takes up to a third longer. A last case that is called `average` and holds the rounded mean of three or more must be moved. [Other such rows](bug-unknown-total-runs-as-a-case.md) still run.

**Test.** `TestAnUnclearTableIsRefusedWithItsCause`, in `jobfile`.
