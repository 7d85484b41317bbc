# A restore onto full disks left out the files of screened and failed jobs

**Found by** a tester, a model, on 0.6.0.

**How it showed.** With the disks 80% full, the restore exited with 0, and a failed job had lost its 18 kept shards.

**Cause.** `InterimObjects` took the objects of every open job for values that the pool makes again. Screened and failed jobs are open too, and run nothing.

**Fix.** It asks [what the job needs](../what-a-job-needs.md).

**Cost.** Such a restore needs room for those files.

**Test.** `TestARestoreNamesWhoeverLacksAnObjectAndFindsMovedFiles`.
