# A changed study of 0.5.0 runs on outside its group

**Found by** a tester, a model, in attacking [the fix for copied folders](study-copied-over-a-trial-joins-its-original.md), which caused it.

**How it shows.** A study was changed and run again on 0.5.0. After the upgrade only its last jobs join its set, so a new group does not reach the others.

**Cause.** 0.5.0 added each id to a place's note, which is so only as old as the last.

**Fix.** The earlier ids of such a note count too, if their folder is older than they are.

**Cost.** On macOS and Windows a copy can keep a folder's date, so there it counts as a copy, which can lose nothing.

**Test.** `TestAFolderThatIsOlderThanItsJobsKeepsThemThoughItsNotesAreYounger`, in `models/flood`.
