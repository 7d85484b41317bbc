# On the page, a late "Share" undoes a confirmed "Stop sharing"

**Found by** a tester of the web page, plain HTTP and updates.

**How it showed.** The link to one gateway stalled, and the page said that "Share" may or may not have been done. A second click worked, and so did a later "Stop sharing". When the link recovered, the reviewer could read the job again.

**Cause.** Each click has a new request id, so the repeat does not close the first.

**Open.** No fix has been tried. The page should repeat a change with its id until it has an answer. Reusing the id for the next equal click is not enough: after a change in between, the pool would call that click done.

**Test.** `bugs/page-late-share-undoes-unshare.py`, which is expected to fail.
