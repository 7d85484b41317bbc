# A stop resumes a job on unshared files

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** After a share has ended, `job resume` of a paused reader is refused, but `stop` runs and seals it. So does `job resume`, once the source has also been deleted.

**Cause.** A stop ends a pause, and did not ask `checkMayResume`. A deleted job forgets who may read it, so all its readers passed.

**Fix.** A stop asks it too. A job that is deleted notes which of its readers' analysts had lost it by then.

**Cost.** Such a paused reader cannot be stopped at what it has done, until the source is shared again.

**Test.** `TestAnEndedShareGivesNoNewWorkButAKeyStillFindsItsJob`, in `internal/api`.
