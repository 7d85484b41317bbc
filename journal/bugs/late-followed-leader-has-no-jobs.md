# A gateway that followed a leader late knew none of its jobs

**Found by** CI, after [the wait for a pool on other hosts](drill-on-retired-host-locks-pool-out.md) was added. That wait caused it.

**How it showed.** A stored pool was started on new addresses. Its gateway followed the leader after 15 s, and the unfinished job then stood still. Agents gave back every lease, and logged nothing.

**Cause.** A leader tells of each job once on a link. The gateway dropped those frames while it refused the leader, and then followed it on the same link.

**Fix.** A gateway follows no link whose frames it has dropped in that term. It closes it, and dials again.

**Cost.** One more connection after such a wait.

**Test.** `TestThePoolOfEachReleaseResumes` and `TestTheBackupOfEachReleaseRestores`, which both failed.
