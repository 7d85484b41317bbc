# On the page, a late "Share" undoes a confirmed "Stop sharing"

**Found by** a tester of the web page, plain HTTP and updates.

**How it showed.** The link to one gateway stalled, and the page said that "Share" may or may not have been done. A second click worked, and so did a later "Stop sharing". When the link recovered, the reviewer could read the job again.

**Cause.** Each click has a new request id, so the repeat does not close the first.

**Fix.** The page stores its last change until the pool has decided on it, for all tabs and across a reload, and sends no other before that (`static/changes.js`). Once it has stopped waiting for a change, it sends a copy with the header `Tidepool-Withdraw`. The leader answers that like any copy, but carries nothing out. So the page learns whether the change was done, and says so.

Two simpler ways lost. Reusing the id for the next equal click would, after a change in between, have the pool call that click done. Repeating a stored change until it is answered would share a job days later, when the page is next opened.

**Cost.** While a change is in doubt, the page sends no other, and says why. A pool whose coordinators are not all upgraded ignores ids, as it does for the commands.

**Test.** `TestThePagesLateChangeUndoesNoLaterOne` in Chromium, and `scenarios/page-late-share-undoes-unshare.py`.
