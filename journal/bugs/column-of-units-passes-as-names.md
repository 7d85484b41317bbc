# A column in which every number has a unit passes as names

**Found by** a model, in reading what [an earlier fix](table-passes-amounts-with-letters.md) had left.

**How it shows.** A column of `30 min` and `2 h` is passed on as it is written, and a model that calls `atof` reads 30 and 2.

**Cause.** A column with no plain number holds names, and only amounts of money, shares and marks between thousands are refused there.

**Why no rule could find it.** Storms are often named just so, as `30 min`, `6h` or `100-year`. The two tables have the same bytes, and differ only in what the model does with the cell. To refuse one would refuse the other.

**Fix.** Every used cell must be a plain number, unless the job file [declares its column as text](../declared-tables.md). That also stops `NA` and empty cells from running as 0. It costs a job with a column of names one more line.

**Test.** `TestOnlyAPlainNumberReachesAModelThatReadsNumbers`, in `jobfile`.
