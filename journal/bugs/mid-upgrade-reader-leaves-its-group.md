# A reader left its source's group in mid-upgrade

A tester, a model, found this. While a pool of 0.5.0 was being upgraded, a job that read a group's result got no group.

**Cause.** The ledger gives it that group only from version 5 of the rules.

**Fix.** Until then the leader puts it into the order, so that an older leader keeps to it too. The leader asks [one function](../who-may-run-a-job.md) for a job's group whenever it takes the job on.

**Cost.** None.

**Tests.** `TestNoLeaseLeavesTheGroupOfItsJobOrItsSources` fails without the fix, and the script of this bug passes.
