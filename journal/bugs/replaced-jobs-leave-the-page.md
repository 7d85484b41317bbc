# The page could not find a replaced job

A tester, a model, found this. Once another job had taken its place in a set, not even its id led to it.

**Cause.** A list that shows a set as one row never showed its jobs.

**Fix** (`api/setview.go`, `api/listing.go`). A search for a job's id gives that job's own row. That costs nothing.

**Tests.** `TestASetsRowHidesNeitherAReplacedJobNorOneThatStands` fails without the fix, and the script of this bug passes.
