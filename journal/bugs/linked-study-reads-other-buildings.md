# A linked study read other buildings

A tester, which was a model, found it in 0.6.0. Through a link to its folder, a study's `../b.csv` was last year's inventory.

**Cause.** The path was joined as text, which cancels `..` against the link's name.

**Fix.** A study's files and its results folder go through package `syspath`, as a job's do. There is no cost.

**Test.** `TestAStudyReadsTheSameFilesThroughALinkToItsFolder`.
