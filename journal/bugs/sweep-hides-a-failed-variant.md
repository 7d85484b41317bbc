# A sweep's row hid a failed variant

A tester, a model, found this. While any variant ran, the row showed neither a failed nor a paused one, and the filter for failed jobs left it out.

**Cause.** A row had only the first state that applies.

**Fix** (`api/setview.go`, `api/listing.go`). It counts its failed and paused jobs, and those filters find it. It gives no time left while a job is paused. That costs nothing.

**Tests.** `TestASetsRowHidesNeitherAReplacedJobNorOneThatStands` fails without the fix, and the script of this bug passes.
