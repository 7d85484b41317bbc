# A test's cut was only a hole

**Found by** a run of CI on a busy machine.

**How it shows.** `TestDamagedLogsMakeUpForEachOther` failed now and then, since a restore did not name a log that the test had cut.

**Cause.** The test. Its log ends close to a segment's limit, and sometimes began another after the cut. The log's true end could then be read, and the other log had every entry. So nothing was lost, and the restore was right.

**Fix.** The cut also deletes the later segments.

**Test.** With 90 lengths of padding before the cut, 9 runs failed without the fix, and none with it.
