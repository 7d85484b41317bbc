# An added operator hid a fork

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it showed.** A pool was restored with `--add-operator`, and later again from its folder and an old one that was one entry past the backup. The restore named no loss, and dropped that entry's job.

**Cause.** The added entry was logged in the term of the restore's base, which begins no reign. So it passed for the next entry of the old pool's last one.

**Fix.** The entries that a restore adds get a term of their own.

**Cost.** None. A folder that an earlier release has restored keeps the reigns that it has.

**Test.** `TestAnEntryThatARestoreAddsHidesNoFork`, in `internal/replica`.
