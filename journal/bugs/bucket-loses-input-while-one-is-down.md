# With one coordinator down, an input that the bucket had lost was never named or mended

**Found by** a tester of the core, a model.

**How it showed.** A follower was killed, and one pack of an input was deleted from the bucket. The job stood, and neither `status` nor `doctor` named the loss. Each further `submit` uploaded nothing, and made another job that stood.

**Cause.** [Reads no longer waited for a minority](bucket-loss-waits-for-minority.md), but the search that marks an object as lost still did. Only that mark lets a file be uploaded again.

**Fix** (`objects/upkeep.go`). The leader of a pool with a bucket searches by the same rule as a read. A coordinator that is catching up keeps its own rule. So does a pool without a bucket, where the one that is down may well have the last copy.

**Cost.** During a move to a bucket, an object whose only copy is on a coordinator that is down is called lost. It is still sought every 30 s, and taken in once that one is back.

**Test.** `TestWhatTheBucketLacksIsLostWhileAMinorityIsDownButStillSought`, in `internal/objects`, and `scenarios/bucket-loses-input-while-one-is-down.py`.
