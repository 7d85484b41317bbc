# `doctor` missed a disk that had run out of inodes

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A follower stored no object, and `doctor` found no fault.

**Cause.** A coordinator's report left out every want of room, since the disk's free bytes were to show that.

**Fix.** It has each refusal by the system that the free bytes do not explain.

**Cost.** None.

**Test.** `TestAWantOfRoomThatTheSpaceDoesNotShowIsReported`.
