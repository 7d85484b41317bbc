# A failed write in a rewrite does not panic

**Found by** a reviewer, a model, in reading [an earlier record](../reading-the-storage-libraries.md).

**The suspicion.** Pebble panics if a read fails while it rewrites a blob file, so a failed write might do the same.

**What was seen.** It does not. With the first, second or sixth write of a rewrite failing, the store reported the error as it does any other. Nothing was changed.

**Test.** `TestRewriteReportsAWriteThatFails`, in `internal/replica/kv`.
