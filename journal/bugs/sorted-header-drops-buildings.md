# A sorted header dropped buildings

A tester, which was a model, found it in 0.6.0. A spreadsheet sorted the header with the rows, and the 8 buildings of 12 above it were skipped as a title.

**Cause.** Nothing looked at the lines above the header.

**Fix.** Those just above it are refused if they have figures and words where the rows below have them. A title such as `Station,12345` still passes. There is no cost.

**Test.** `TestErrorsNameTheRow`, and `TestTablesAsPeopleSaveThem` for the title.
