# One stalled listing stopped all copying and mending

**Found by** the tester `reports`, a model, on 0.4.0 (10).

**How it showed.** A bucket's first listing stopped half-way. Nothing had been copied three minutes later.

**Cause.** Listings and deletions had no time limit, and the only loop that copies waits for the listing.

**Fix.** A listing is given up after 30 s without an entry, and tried again. Deletions and marks have a limit too.

**Cost.** None.

**Test.** `TestAListingThatStandsStillIsGivenUp`.
