# `sweep cancel` gave up if a variant ended meanwhile

**Found by** a tester, a model. 0.4.0 has the bug too.

**How it showed.** While 200 short variants were ending, `sweep cancel` sometimes said that a job had already ended, and left all later ones running.

**Cause.** It returned at the first refusal, though a job can be sealed after it is listed.

**Fix.** It reads that job again, and goes on if it has ended. So does `sweep stop` for earlier extensions.

**Cost.** None.

**Test.** `TestOneCommandPausesCancelsAndDeletesAStudy` failed without the fix.
