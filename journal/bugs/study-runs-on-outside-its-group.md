# A study's earlier jobs ran on outside its new group

**Found by** a tester who read the code.

**How it showed.** An analyst interrupts a study, sets `pool.group` and runs it again. New jobs were made for the group, but the first ones went on handing the study's files to any volunteer.

**Cause.** The group is part of a submission's key, and nothing looked at the job that the old key had made.

**Fix.** Before a study with a group submits anything, it cancels each unfinished job in its results folder that has another group or none.

**Cost.** Each run of such a study asks once for each of its jobs. A mistyped group loses the unfinished jobs' work. What volunteers have already fetched stays with them.

**Not changed.** A raised `pool.timeout` does not reach a job that is still running, since the pool changes the limit only of one that is paused or out of time. If it runs out, its work is kept, and the next run gives it the new limit. The manual now says so.

**Test.** `TestAStudyThatGetsAGroupLeavesNoJobThatCouldRunOutsideIt` failed without the fix.
