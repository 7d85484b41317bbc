# Small jobs waited for machines that had gone home

**What happened.** After 70% of a busy pool's machines went silent, a quarter of the small jobs waited for as long as the large ones ran.

**The cause.** A job's cost is known from eight timings, and a job of ten shards that loses three of its machines never gets them. Such a job had its own rule of rescue, which wanted an agent with a free slot. A busy pool has none.

**The fix.** [One rule rescues every lease](../one-rule-of-rescue.md).

**The tests.** `TestSmallJobsEndOnABusyPoolThatMostMachinesHaveLeft` fails without the fix. On real processes, `bugs/fixed/evening-strands-jobs.py` now ends all of its 110 jobs, the slowest in 28 s, and in 6 s if no machine leaves.
