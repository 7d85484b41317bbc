# With a bucket, one dead coordinator made a lost value a stuck job

**Found by** a tester of the operator's tools, a model.

**How it showed.** One of three coordinators was down, and the bucket lost ten values. The job stood, and `backup` saved nothing.

**Cause.** With a bucket, an object counted as not found only if every coordinator said so.

**Fix** (`objects/store.go`). Most are enough, as without a bucket. The bucket's earlier folders must still all answer.

**Cost.** None.

**Test.** `TestWhatABucketHasLostIsNotFoundThoughAMinorityIsDown`, and the tester's script.
