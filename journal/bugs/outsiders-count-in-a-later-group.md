# Two rules counted machines that a job may no longer use

**Found by** a tester, a model, as a lead. If a job had come to be kept to a group after it was submitted, its dispute waited for a vouched machine outside that. And a confirmed lie asked four votes of a group with too few owners.

**Cause.** `isOverruled` and `hasManyOwners` took the group in the job's order.

**Fix.** From version 6 of the rules they take the group that the job has now. So does the leader, when it looks for room to recall archived blocks.

**Tests.** `TestADisputeDoesNotWaitForAVouchedMachineOutsideItsGroup` and `TestOutsidersDoNotCountAmongTheOwnersOfALaterGroup`.
