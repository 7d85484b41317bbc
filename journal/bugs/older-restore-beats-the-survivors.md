# A restore from an old backup beat one from the survivor's folder

**Found by** a tester of the operator's tools, a model, in trying [the fix for unused restores](unused-restore-takes-over.md).

**How it showed.** A backup was restored on c1, which waited, and said to restore from c2's newer folder instead. The operator did that on c2, and left c1 running. c1 at once admitted the empty c3, and served the backup.

**Cause.** A restore that waited did not count as other data. So c2's restore ended c1's wait, as an empty disk would.

**Fix** (`replica/rivals.go`). That exception is gone. Two restores wait for each other, and say to keep the one with the newer data. Letting the later one win was rejected: it rests on two hosts' clocks, and on the order in which the operator worked.

**Cost.** An operator who restores on two hosts must empty one, even if both had the same backup. If that is the later one, it asks for its `members.toml` to be deleted.

**Tests.** `TestARestoreGoesOnWaitingWhenItsRivalIsRestored` and `TestTwoRestoresWaitUntilOneIsGivenUp`. The second replaces a test which required either of two restores to win, which is this bug.
