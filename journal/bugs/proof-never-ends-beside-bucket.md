# A removal waited for a reading that never began

**Found by** a tester of the operator's tools, a model, in trying [the fix for damaged copies](removal-counts-damaged-copy.md), which caused it.

**How it showed.** In the middle of a move to a bucket, the coordinator that was to stay had the bucket and the leader did not. `remove-coordinator` said for ever to try again later.

**Cause.** A coordinator with a bucket never did the reading that it was asked for.

**Fix.** Every coordinator does, since [it reads its log too](removal-counts-damaged-log.md).

**Cost.** None.

**Test.** `scenarios/proof-never-ends-beside-bucket.py`.
