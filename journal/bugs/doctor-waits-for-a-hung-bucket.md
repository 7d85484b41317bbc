# `doctor` was slow while the bucket hung

**Found by** a tester of the operator's tools, a model, as a lead.

**Cause.** The diagnosis lists the bucket. That waited for the leader's own listing to be given up, and then as long for its own.

**Fix.** It first asks for one file, for at most 5 s, and reports that failure in place of a listing.

**Cost.** One more read for each diagnosis. A bucket that serves files and stalls only in listings still holds `doctor` up for a minute.

**Test.** `TestAnInspectionWaitsForNoListingOfABucketThatHangs`.
