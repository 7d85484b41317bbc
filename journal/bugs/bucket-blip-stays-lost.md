# A bucket that denied its objects for a moment made them lost for ten minutes

**Found by** the tester `reports`, a model, on 0.4.0 (9).

**How it showed.** After five seconds of NoSuchKey, exports failed and `doctor` asked for a backup, until the next listing.

**Cause.** A lost object was sought again everywhere but in the pool's own folder of the bucket.

**Fix.** It is sought there first, every 30 s.

**Cost.** One more request for each object that is copied into a bucket.

**Test.** `TestAnObjectThatABucketDeniedForAWhileIsFoundAgain`.
