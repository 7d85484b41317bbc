# A moved pool waited for a spare

**Found by** a tester, a model, in attacking [an earlier fix](old-copies-resume-without-later-hosts.md).

**How it showed.** A pool that was moved without its `members.toml` waited for a coordinator that was planned and never added, until the operator started that host or deleted a file on every coordinator.

**Cause.** The copies could not tell such a host from one that had joined after they were made, and the operator had no way to say which it was.

**Fix.** Every moved pool now [waits for `tidepool recover`](../no-guess-of-history.md). That names the silent host, and goes on with `--lost` and its name.

**Cost.** The operator must answer for the spare, and without `members.toml` also for each planned host that has retired.

**Test.** `scenarios/moved-pool-waits-for-a-spare.py`.
