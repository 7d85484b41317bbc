# A learner's room hid that the voters were full

**Found by** a model that read the code, as a lead. It was shown only in a test.

**How it showed.** With one full voter and a learner that had room, the pool went on taking votes and uploads.

**Cause.** The majority was counted among the voters, but the disks that made it up were those of all members.

**Fix.** Only voters' disks count (`coordinator/room.go`). It costs nothing.

**Test.** `TestALearnersRoomDoesNotHideThatTheVotersAreFull`, which failed without the fix.
