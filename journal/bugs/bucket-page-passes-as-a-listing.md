# A proxy's page passed for the bucket's answer

**Found by** a reviewer, a model, in reading release 0.7.0.

**How it showed.** A proxy answered with a page of its own and status 200 while a rolled-back pool started. The pool took that for an empty listing, missed the later state's mark, and then deleted that state's objects.

**Cause.** The S3 client goes by the status, and decodes any XML as a listing. Every other call had the same flaw. A page passed as a deletion. A page from a file, which has an ETag and a date, passed as a write and as a probe's success, and made a sound object count as damaged.

**Fix.** A listing must be a `ListBucketResult`, a deletion must have status 204, and a write must have an ETag and no body. A read of another length than the object's is damage only if a listing bears that out.

**Options that lost.** A write's ETag is not its MD5 in a bucket that is encrypted with a managed key. The header `x-amz-request-id` is not sent by every store. A page need not be HTML.

**Cost.** A read of a damaged object takes one more request.

**Tests.** `TestNoPagePassesForAnAnswerOfTheBucket`, `TestAPageInPlaceOfOneReadIsNoDamage` and `TestARolledBackPoolThatStartsBehindAPageStillFindsTheLaterStatesMark`, in `internal/objects`.
