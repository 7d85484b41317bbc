# A report that was sent twice stayed after its job was deleted

**Found by** a tester who checked a record of requests under faults.

**How it showed.** The answer to a report's upload was lost, and the request was repeated with its id. After `job delete`, two copies stayed on the disks and in the quota.

**Cause.** An upload waits for the request that uses it. A repeat was answered without being carried out, so its upload waited until the sweeps took it.

**Fix.** A repeated report or submission ends its uploads' wait, and frees those that nothing uses. What a script uploads again for a job that is already deleted is still left to the sweeps, as is any upload without a job.

**Cost.** None.

**Test.** `TestAReportThatWasSentTwiceGoesWithItsJob` failed without the fix, in both orders. The tester's script passes.
