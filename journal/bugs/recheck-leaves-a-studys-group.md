# A recheck left a study's group

A reviewer, a model, found this by reading. After a study was kept to a group, a ban had its earlier jobs run again by any volunteer.

**Cause.** The group was copied into a job's order when it was submitted, and all later work trusted that copy.

**Fix.** The leader asks [one function](../who-may-run-a-job.md) for a job's group whenever it takes the job on.

**Cost.** Such a recheck waits for the group's machines.

**Tests.** `TestNoLeaseLeavesTheGroupOfItsJobOrItsSources` fails without the fix, and the script of this bug passes.
