# A row of averages ran as a case

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it showed.** A table of eight storms that ended in Average, Min and Max sealed eleven cases. A last row of averages also passed if it was rounded by over 1%, or if a case was 0. So did a first row of totals that was rounded as much.

**Cause.** Only the last row was judged, with no allowance for rounding, and the mean left zeros out.

**Fix** (`jobfile/averages.go`). A row that alone has its label for an average is refused wherever it stands, if all its numbers are their columns' means. Rows such as Max just above it may count towards those or not. Zeros count, and both kinds of row may be rounded.

**What failed.** The first fix took Min and Max for no cases anywhere. A second tester showed that it refused a least, a mean and a greatest tide for each of four sites, missed the average of cases with such names, and missed one above a row `Range`. A rule for Min and Max alone could also refuse such tides, and is deleted. A third tester showed that tables with several cases on `average` soil were refused, so a label that comes twice in one column now names cases.

**Cost.** Checking a table of two million rows takes up to a third longer. A case that is called `average` and holds the rounded mean of three or more must be moved. [Other such rows](unknown-total-runs-as-a-case.md) still run.

**Test.** `TestAnUnclearTableIsRefusedWithItsCause`, in `jobfile`.
