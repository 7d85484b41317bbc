# A semicolon in a heading refused a table

A tester, a model, found this in 0.6.0. A table with commas and the heading `source (gauge; radar)` was told that it had no column `rain`.

**Cause.** The first separator that split the header was taken.

**Fix.** The separator is the one that gives most of the columns that the job asks for, and then the one that the first row fits.

**Test.** `TestATableIsTheSameHoweverItWasSaved`.
