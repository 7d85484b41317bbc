# The columns that a study named for its places were not read

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** With `columns = { longitude = …, latitude = … }` and a table that also had `x` and `y`, the houses stood at those, and lost $0 for $20,868.

**Cause.** A name only added a column, and the usual order of preference then chose among them all.

**Fix.** Naming a pair hides the columns that would be preferred to it.

**Test.** `TestThePlacesThatTheStudyNamesAreTheOnesRead`.
