# A new group cancelled a job that was being sealed

**Found by** a tester, a model.

**How it showed.** A screened study was asked to seal, and was then given a group. That cancelled its job, and deleted the outputs that it had finished. In the other order, the job kept all its work.

**Cause.** A new group cancels a set's unfinished jobs outside it, and a seal makes a screened job unfinished again.

**Fix** (`ledger/groups.go`). From version 6 of the rules, a job that has all its outputs goes on inside the new group. If it was submitted in another group it cannot, so the change is refused and names it.

**Cost.** To move a study from one group to another, its analyst must first let such a job end, or cancel it.

**Test.** `TestANewGroupCostsAJobThatIsBeingSealedNoWork`, in `internal/pool`.
