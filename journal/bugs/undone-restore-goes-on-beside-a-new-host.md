# An undone restore went on beside a new host

**Found by** a tester, a model.

**How it showed.** A restore halted the old pool. The operator undid it, by restoring the halted folder on a new host. When the first restore came back, both pools confirmed jobs.

**Cause.** Each called only the old pool's addresses, so the two never met.

**Fix.** A leader that hears another pool adds that pool's addresses to its roster, among those that it calls. A restore keeps that list.

**Cost.** One change of the roster at the first meeting, and calls to those addresses for as long as the pool lasts. Two restores that know none of each other's addresses [still do not meet](gateway-follows-replaced-pool.md).

**Test.** `TestARestoreThatWasUndoneOnANewHostHalts`, in `internal/node`.
