# Old copies resumed without the later hosts

**Found by** a reviewer, a model, in reading [an earlier record](moved-pool-waits-for-retired-hosts.md).

**How it showed.** All coordinators were set up afresh, on copies of their data from before the pool grew. They went on without the later coordinators and their writes.

**Cause.** Copies resumed by themselves once all the voters that they knew of were up. Copies of a pool that stopped there have the same bytes as copies of one that went on.

**What failed.** Two releases had the copies wait for the hosts that `members.toml` or `added.toml` named, less those that had retired. Settings that were as old as the copies named none.

**Fix.** Copies never resume by themselves. They [wait for `tidepool recover`](../no-guess-of-history.md), which asks every coordinator that any node knows of.

**Cost.** Moving a pool, or giving most of its data folders to `chown -R`, takes one more command.

**Tests.** `TestCopiesFromBeforeThePoolGrewDoNotGoOnWithoutTheLaterHosts` and `TestAMovedPoolWaitsForAnOperator`, in `internal/replica`. `TestCopiesGoOnOnlyOnceAllThatMayBeNewerIsGivenUp`, in `internal/recovery`.
