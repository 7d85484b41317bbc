# A change of leader ended the search after a slip

**Found by** the project's own work, as what [the fix for noisy fleets](noisy-fleet-starts-no-search.md) left. A new leader sealed the job, and machines with the same bug were never asked.

**Cause.** A new leader begins a search for each verdict in a job, and a slip leaves none.

**Fix** (`ledger/slips.go`). From version 6 of the rules, a running job lists its slips until the leader logs that their searches are over. A new leader takes up the rest. If the machine that slipped has gone by then, it searches without asking it again.

**Cost.** Up to one more log entry a second for each job that has slips.

**Test.** `TestANewLeaderTakesUpTheSearchAfterASlip`.
