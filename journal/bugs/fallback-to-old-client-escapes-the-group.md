# A fallback on an old program escaped the group

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** A folder was run by the new program, and then by 0.5.0's. Those jobs never joined its set, so a later group did not reach them.

**Cause.** The notes of 0.5.0 were read only once.

**Fix.** They are read in every run.

**Cost.** A copy of a folder of 0.5.0 asks the pool about each of those jobs in every run.

**Test.** `TestAFolderOwnsTheJobsThatAnEarlierReleaseRunsInItLater`, in `models/flood`.
