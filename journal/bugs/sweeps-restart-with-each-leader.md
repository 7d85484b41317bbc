# Unused files stayed while leaders changed

**Found by** reading the code, as a lead in the list of known bugs. It was shown only in a test.

**How it showed.** With a new leader every five minutes, no sweep ever ran. Files that no job named stayed on the disks and in the quota.

**Cause.** Each leader waited ten minutes from its own start.

**Fix** (`coordinator/reign.go`). Every coordinator counts its ticks since the last sweep that it applied, and a new leader goes on from there. One that was restarted still counts from its start, since no date may decide a deletion.

**Cost.** None.

**Test.** `TestUnusedFilesAgeThoughNoLeaderLastsForASweep`, which failed without the fix.
