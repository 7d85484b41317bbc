# A study's next run took up a job that had timed out

A tester, a model, found this. A script ran a study again with a longer `timeout`. It was given the old, failed job, and so failed at once.

**Cause.** A job that has kept its work stands in for a new one, but nothing resumed it.

**Fix.** From version 6 of the rules, it goes on with the new order's timeout.

**Cost.** None.

**Tests.** `TestALaterRunResumesAJobThatRanOutOfTime` fails without the fix, and the tester's script passes.
