# A restore or a backup that lacked a screened job's files named no loss

**Found by** a tester, a model, on 0.6.0.

**How it showed.** Both exited with 0.

**Cause.** Both excused the objects of every open job, as in [restore-drops-kept-files](restore-drops-kept-files.md).

**Fix.** Both ask [what the job needs](../what-a-job-needs.md). A restore also names the jobs that read the lost files, through any chain.

**Cost.** None.

**Test.** `TestARestoreNamesWhoeverLacksAnObjectAndFindsMovedFiles`.
