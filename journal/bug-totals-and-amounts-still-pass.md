# Some totals and amounts still pass

**Found by** a tester, a model. Release 0.6.0 has it too. This bug is open.

**How it shows.** A whole column of amounts such as `500 k€` or `kr 500.00` passes for names, and a model reads 500 or 0. A row labelled `Sum` runs as a case if the case above it is called `all`, or if rounding puts it over 5% off.

**Cause.** A column with no plain number is refused only for a known format, and a total's word must be new in its column.

**A fix to try.** Take any cell with a currency's sign and a digit for an amount, and compare the words themselves.

**Test.** `scenarios/known-bug-totals-and-amounts-still-pass.py` is expected to fail.
