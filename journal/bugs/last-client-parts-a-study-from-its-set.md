# The last release's program parted a study from its set

**Found by** a tester, a model. The fix for copied folders caused it.

**How it shows.** 0.6.0's program began another set in a folder that the new one had run.

**Cause.** The new note lacked the path by which 0.6.0 knows its own folder.

**Fix.** It has the host and the path too.

**Cost.** None.

**Test.** `TestANoteNamesItsPathAndACopyAtThatPathIsNoOriginal`, in `models/flood`.
