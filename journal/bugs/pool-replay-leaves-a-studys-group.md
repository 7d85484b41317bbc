# A replay on the pool left a study's group

**Found by** a tester of clients, a model. Release 0.6.0 has it too.

**How it showed.** A public study was later kept to a group. `replay --pool` of one of its jobs then ran with no group, and volunteers who had joined since fetched its input.

**Cause.** The command gives its job the group that the sealed job's status shows. That was the group of its order, and not the one that the pool goes by.

**Fix.** A status shows what [the pool itself asks](../who-may-run-a-job.md). That also mends `estimate` for an extension, and the page. A job that no machine may run shows a name that says so.

**Cost.** A status looks at all the job's sources.

**Test.** `TestAJobAndItsReaderShowTheGroupThatTheirStudyHasSinceBeenGiven` in `internal/api` failed without the fix.

A job that was submitted in one group keeps to that one if its study moves to another, and so does its replay. That group has always been allowed its inputs.
