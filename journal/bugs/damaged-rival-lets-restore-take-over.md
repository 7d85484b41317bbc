# A restore forgets the pool that it has heard of from a damaged disk

**Found by** a tester, a model, in trying [the fix for unused restores](unused-restore-takes-over.md).

**How it shows.** c1 has an unused restore. It starts beside c3, whose store is damaged, while c2 is down. Once c3 is emptied, the two serve the backup, and a later job is gone without a halt. c2 keeps its folder.

**Cause.** A damaged disk is no rival, so the restore does not wait for its silent peers.

**Fix.** One damaged disk beside one dead host is also the usual reason for a restore that is meant, so no sign could tell. A restore now waits for `tidepool recover`, and there are no rivals. See [timeline.md](../timeline.md).

**Test.** `scenarios/damaged-rival-lets-restore-take-over.py`, and `TestARestoreThatHasHeardNoSoundDiskTakesNoEmptyOne` in `internal/node`.
