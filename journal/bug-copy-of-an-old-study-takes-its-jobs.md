# A copy of a study of 0.5.0 took the original's jobs

A tester, a model, found this. The copy's set took in every job that its folder noted. Sharing the copy showed those jobs, and deleting it deleted them.

**Cause.** A folder of 0.5.0 has nothing that tells it from its copy.

**Fix** (`models/flood/set_key.go`). A folder with no [identity in its note](bug-copied-study-still-joins-its-original.md) owns a noted job or set only if the folder was made before that was submitted. Linux dates each folder, and lets no copy keep the date. Where there is no such date, the folder is taken for a copy, which can lose nothing.

To take every old folder for a copy was simpler. But its unfinished jobs would then go on outside a group that the study is given later, and its readers would lose it.

**Cost.** On macOS and Windows, a study of an earlier release begins a new set when it is next run. The rule also trusts the analyst's clock to be no further behind the pool's than the time between a study's start and its copying.

**Tests.** `TestAFolderOfAnEarlierReleaseOwnsOnlyWhatIsYoungerThanItself` fails without the fix, and the tester's script passes.
