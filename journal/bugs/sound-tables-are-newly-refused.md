# Sound tables were newly refused

A tester, which was a model, found it in attacking an earlier fix. No release had it. A floor of `3'` in a column of feet, a title that starts with a gauge's number, and a gauge's place above the header were refused.

**Cause.** The fixes for feet and inches, and for a sorted header, were too wide.

**Fix.** A foot mark is read where the column is known to hold feet. Only a whole number or date is a figure, and a line under names of its own is part of the title.

**Test.** `TestAFootMarkIsReadOnlyInAColumnOfFeet` and `TestTablesAsPeopleSaveThem`.
