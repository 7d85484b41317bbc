# A coordinator's memory grew with its jobs

[An hour's soak](../closing-runs.md#an-hour) found this.

**Deleted jobs.** Each kept 1,061 bytes of live heap. The record cannot go: a retry must find its key, and `check-seal` its hash and dispute, years later.
It now lives in the store alone, as [every ended job](../the-past-in-the-store.md) does. `TestEndedJobsAndDepartedWorkersLeaveMemory` allows 100 bytes.

**Extensions that wait.** An extension got its base's pages when it was submitted, up to 2,000 of them, and they were folded at once.
The plan was to make them when the job starts. But no command says that a job starts, and the dispatcher must see the inherited blocks before the first vote. Those blocks follow from the base's length.
So the record now has only that length, and a page gets its inherited blocks whenever it is made or looked at. They are stored only once their page changes.

**Recounts.** A fleet that turned noisy, or a request to seal, had every open job counted again. That made all the pages of each job that waited, though it had no vote. Such a job is now passed over.
`TestAnExtensionThatWaitsCostsAFewKiBEvenAfterARecountOfAllJobs` covers both.

**Garbage.** 910 queued jobs took the leader from 59 MiB to 213, and each follower to 128, though the live heap stayed under 15 MiB. Sets of jobs were suspected, but 0.5.0 grew just as much.
A profile showed that `reduce.Kept` made four fifths of all allocations: to bound a result's size, each submission listed its 2,000 subtrees, which is 60 KiB. A coordinator lets hundreds of MiB gather before it collects any.
The bound is now worked out without the list. `TestSubmittingALargeJobAllocatesAFewKiB` counted 69,277 bytes before.
