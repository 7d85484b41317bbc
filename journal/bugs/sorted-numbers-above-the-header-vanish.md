# Sorted numbers above the header vanished

A tester, which was a model, found it in attacking an earlier fix. Ids that are numbers were sorted above the header, and two such as `new1` below it, so 40 buildings of 42 were skipped.

**Cause.** One column with figures above and words below made the lines unlike the rows, but the sorted column differs in just that way.

**Fix.** One column may differ if three others share figures. There is no cost.

**Test.** `TestErrorsNameTheRow`.
