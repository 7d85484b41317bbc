# Two studies in one results folder took each other's losses

**Found by** a tester, who started two runs together as an array job does.

**How it showed.** A run exited with 0, and gave the other study's loss.

**Cause.** A study writes each job's folder and then loads it, as `tidepool run` would. Another run could write the same names in between.

**Fix.** `flood run`, `flood jobs` and `flood solve` hold their folder with a file lock, which ends with the process. A second command is refused. It does not wait,
since it would then replace the report of a run that had just said where to find it. Some clusters' file systems have no locks, and array jobs run on just those.
There a marker folder stands in, which a killed run leaves behind and the refusal names. No such file system was at hand, so the test only makes the lock fail as one would.

**The same mistake elsewhere.** Each command that writes files was read for it.

| Command | Finding |
|---|---|
| `flood export` | It read each raw file twice, to check it and to pack it, so an edit in between gave a file that did not verify. It now refuses. |
| `flood solve` | It also wrote `history.csv` in place, and now replaces it whole. |
| `export` | Its partial download already had a lock. |
| `replay --pool` | It reads back a job's id, but checks that job's contract before going on with it. |
| `estimate`, `flood verify` | Each has a new temporary folder. |
| `backup`, `outputs`, `sweep`, `run --export` | They replace each file whole, and read none back. |

**Test.** `TestNoFloodCommandWritesInAFolderThatAnotherHas`, `TestAFolderHasOneHolderAtATime` and `TestARawFileThatChangesDuringAnExportIsNamed`.
