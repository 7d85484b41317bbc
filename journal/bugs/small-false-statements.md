# Four small false statements

**Found by** the tester `clients`, a model, on 0.4.0, at the end of its notes.

**How it showed.** 
- `sweep submit` with the id of a cancelled or stopped sweep exited with 0, and nothing ran.
- `estimate` refused a valid sweep of over 2³⁰ shards in all.
- The manual allowed 262,144 files, but subfolders count too.
- For its first five seconds an agent offered 5 GiB of cache, whatever its disk had.

**Cause.** In that order: the keys gave back the old jobs, whose state nobody looked at; the limit was that of one job; the manual misquoted the format's limit; and the disk was first read before the cache was open.

**Fix.** `sweep submit` fails, and asks for another id. The limit is that of a whole sweep. The manual gives the limit as the format has it, since old readers enforce that. The agent reads its disk before its first offer.

**Cost.** None.

**Test.** `TestACancelledSweepIsNotCalledSubmitted`, the estimate in the API's test of groups, and `TestTheFirstOfferFitsTheDisk`.
