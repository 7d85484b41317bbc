# The status of a linked study stalled the pool

**Found by** a tester, a model, in trying the fix that caused it (a8b98ace). No release had it.

**How it showed.** A study had 720 jobs, each resting on 12 others. Its `status` took 2.9 s, where it had taken 0.28, and another analyst's requests waited or were refused.

**Cause.** A job's row had begun to show the group that holds now. Each row went through all of its job's sources to find that, under the ledger's lock.

**Fix** (`ledger/groups.go`). The rows of one answer share what they have found, so each job is visited once.

**Test.** `TestFindingTheGroupsOfAChainVisitsEachJobOnce`, in `internal/pool`.
