# One code such as "2,5" made a thousandth of every peak

**Found by** a tester, a model, who tried to break [the fix for values that shrank](unused-cell-shrinks-values.md). 0.4.0 has it too.

**How it showed.** In `1994,"4,410","2,5"` the flow was read as 4.41, and the town lost $0 a year in place of $5,577.

**Cause.** The USGS's list of codes passed for a number with a decimal comma, and so decided how the flows were read. The first fix guarded only money.

**Fix.** A column of codes, flags or qualifiers says nothing of decimals. Where commas separate the cells, no other column shows a decimal comma.

**Cost.** Such a file is refused if a column has three decimals after a comma in every cell. In a file with tabs or semicolons, a list in a column of another name still counts.

**Test.** `TestAListOfCodesSaysNothingOfDecimals`.
