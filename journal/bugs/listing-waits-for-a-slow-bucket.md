# A listing waited for a slow bucket

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** Listing 1,500 kept files through a slow bucket timed out.

**Cause.** `readOwnParts` in `internal/objects` read one part after another, and a listing may need one for each file.

**Fix.** It has up to 17 reads of a bucket under way. The tester's own run was not repeated.

**Test.** `TestPartsInADistantBucketAreReadSideBySide`.
