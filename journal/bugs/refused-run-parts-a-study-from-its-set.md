# A refused run parts a study from its set

**Found by** a tester, a model, in attacking [the fix for copied folders](study-copied-over-a-trial-joins-its-original.md), which caused it.

**How it shows.** 0.6.0's last run of a study found the pool away. The next release takes the folder for a copy, and begins another set.

**Cause.** 0.6.0 wrote its note before it asked the pool, so the note is younger than the set's run.

**Fix.** A note also counts if it names this host and this very folder, and the folder is older than the run.

**Cost.** On macOS and Windows a copy can keep a folder's date, so there it counts as a copy, which can lose nothing.

**Test.** `TestAFolderThatIsOlderThanItsJobsKeepsThemThoughItsNotesAreYounger`, in `models/flood`.
