# Some totals and amounts still pass

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** A whole column of amounts such as `500 k€` or `kr 500.00` passes for names, and a model reads 500 or 0. A row labelled `Sum` runs as a case if the case above it is called `all`, or if rounding puts it over 5% off. So do a first row of totals, and a last row of averages.

**Cause.** A column with no plain number is refused only for a known format, and a total's word must be new in its column.

**Fix.** One number with a currency or a word of size beside it is an amount. A word for a total counts if the row before has another. A last row that starts with `Sum` is a total. A first row is one if it is labelled so and holds the sum of the others, and a last row that is labelled as the average is refused if it holds the mean of three or more.

**Cost.** A true case that looks like one of these must be moved, and a column of such names must be in `text_columns`.

**Test.** `TestAnUnclearTableIsRefusedWithItsCause` and `TestNoFormattedNumberOrErrorReachesAModel` failed without it. The tester's script passes.

**What failed.** A second tester showed that the first fix refused `all pumps,3` above two and one, the id `kr1` and the date `Fr. 13.05.2022`. Those pass again. A first case `total,100` above 75 and 25 is still refused, since it reads both ways.
