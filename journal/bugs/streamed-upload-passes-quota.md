# An upload with no length passed the quota

The tester of the clients found this, and so did a review of the code. With a quota of 10 MiB, four chunked uploads of 40 MiB were all stored.

**Cause.** The quota was compared once with the body's stated length, which was taken as zero.

**Fix.** The store asks for room before each pack of at most 8 MiB. That also stops uploads which each fitted when they began side by side.

**Cost.** One more sum of an analyst's bytes for each pack. What a refused upload has stored counts until it is swept, after about an hour.

**Test.** `TestAnUploadWithNoLengthCountsAgainstTheQuota` in `internal/api`.
