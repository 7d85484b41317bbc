# A reviewer lost a sweep that had been extended

A tester, a model, found this. They had been given its first jobs, and were told that it had none and was cancelled.

**Cause.** The view chose each place's current job first, and only then dropped those that the reader may not see.

**Fix** (`api/setview.go`, `api/listing.go`). It chooses among those that they may, and says that it is partial. That costs nothing.

**Tests.** `TestASetsRowHidesNeitherAReplacedJobNorOneThatStands` fails without the fix, and the script of this bug passes.
