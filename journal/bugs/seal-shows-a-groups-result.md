# A seal showed a group's result

A tester, a model, found this. A screened job of 0.5.0 with no group had read a group's result. `seal` gave it to any volunteer.

**Cause.** The group was copied into a job's order when it was submitted, and all later work trusted that copy.

**Fix.** The leader asks [one function](../who-may-run-a-job.md) for a job's group whenever it takes the job on.

**Cost.** None.

**Tests.** `TestNoLeaseLeavesTheGroupOfItsJobOrItsSources` fails without the fix, and the script of this bug passes.
