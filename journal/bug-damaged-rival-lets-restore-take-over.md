# A restore forgets the pool that it has heard of from a damaged disk

Open.

**Found by** a tester, a model, in trying [the fix for unused restores](bug-unused-restore-takes-over.md).

**How it shows.** c1 has an unused restore. It starts beside c3, whose store is damaged, while c2 is down. Once c3 is emptied, the two serve the backup, and a later job is gone without a halt. c2 keeps its folder.

**Cause.** A damaged disk is no rival, so the restore does not wait for its silent peers.

**Why it is open.** No code was tried. To wait for them is a small change. But one damaged disk beside one dead host is the usual reason for a restore that is meant, and that would then be held until it was made again. It is [the restore that has heard nobody](bug-unheard-restore-takes-over.md) with one more sign, which a meant restore shows too.

**Test.** `bugs/damaged-rival-lets-restore-take-over.py` is expected to fail.
