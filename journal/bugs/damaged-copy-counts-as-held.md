# A listing took a damaged copy back as held

**How it showed.** A coordinator found one of its objects damaged. The next listing of its folder counted that file as a copy again, unless the object was one that this disk had to have. So a removal could count on a damaged copy of a running job's value.

**Cause.** An object's state lay in seven sets, under two locks. The listing had to combine them by hand, and one combination was missed.

**Fix** (`objects/inventory.go`). Each object has one state: what the ledger asks of this shelf, and whether the shelf's file is absent, damaged or sound. One function changes it, and keeps the sums. A listing can only make an absent file sound. A damaged file is fetched again even where the disk was spared it, and is deleted once it is dead.

**Test.** `TestAListingDoesNotTakeADamagedCopyBack`.
