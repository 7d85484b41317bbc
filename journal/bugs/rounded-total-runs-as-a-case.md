# A rounded total ran as a case

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** A row labelled `Sum` ran if rounding had put it over 1% off, or if any cell of the row above had a word such as `all`.

**Cause.** The tolerance ignored how the cells were rounded, and the word counted in any column.

**Fix.** Each addend may be off by half of its last place, up to 5% in all. The row above excuses a word only in the same column.

**Cost.** A case that is so labelled, and so near the sum, must be moved up.

**Test.** Two of the refused tables in `jobfile/cases_test.go`.
