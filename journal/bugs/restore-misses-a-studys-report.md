# A restore that lacked a set's report named no loss

**Found by** a tester, a model, on 0.6.0.

**How it showed.** It exited with 0, and every later backup failed.

**Cause.** `JobsNeeding` went through the jobs' reports only.

**Fix.** It goes through the sets' too.

**Cost.** A restore reads every set once.

**Test.** `TestARestoreNamesWhoeverLacksAnObjectAndFindsMovedFiles`.
