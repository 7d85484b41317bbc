# A coordinator that could not use the bucket passed `doctor`, and stopped the pool when it led

**Found by** a tester of the operator's tools, a model, on this release's code.

**How it showed.** One follower's `access_key` was mistyped. `doctor` was content. Once that one led, nothing could be submitted or exported, though two sound coordinators were up.

**Cause.** A follower seldom uses the bucket, so it had no failure to report. Nothing made a leader give way for its bucket.

**Fix.** Every coordinator asks the bucket for a missing file every five seconds, and reports a failure. A leader that has failed for 20 s hands over to a follower that has not, as one does that no gateway reaches.
Writing a file would also find a key that may only read, but was dropped: that is three paid requests each time.

**Cost.** About 17,000 reads a day for each coordinator. A key that may read but not write still shows only when its coordinator leads, and `doctor` then names it.

**Test.** `TestAFollowerThatCannotReachTheBucketSaysSoUnasked`. `TestALeaderThatNoClientReachesHandsOver` covers the handing over.
