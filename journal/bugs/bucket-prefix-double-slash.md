# A doubled slash in a bucket's address stranded sealed results

**How it showed.** With `team//data` as the prefix, a sealed job no longer exported after `pool new-epoch`.

**Cause.** Keys were cleaned as paths are, but the listing of earlier epochs used the prefix as it was typed. S3 cleans nothing.

**Fix.** One function gives the start of every key, for writes and listings alike. It keeps the spelling that writes always had, a leading slash too, so stored pools find their objects.

**Two more of its kind**, where the client library was believed:

- It makes up the code `NoSuchKey` for any status 404. A proxy's error page so counted as a lost object, and as a sound probe. Now only S3's own XML does. A write counts only with an ETag, since a proxy's page with status 200 was taken for a stored object.
- It sends the requests for a region of Amazon's that its table lacks to us-east-1. Such a region now gets its own host. That was checked by signing addresses, and not against Amazon.

**Tests.** `TestEarlierEpochsAreFoundHoweverThePrefixIsSpelt`, `TestAProxysAnswerIsNotTakenForTheBuckets` and `TestABucketAtAmazonIsAskedAtTheHostInItsURL`.
