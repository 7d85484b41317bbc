# A holder that overstated its value's size stopped the job

**How it showed.** A voter gave the right hash for a block of `concat` rows, and said that its value had 400 MiB. On a disk of 100 MiB, the job then waited for room for ever.

**Cause.** No vote is on a value's size. The leader asked for room on the holder's word alone, and a job whose value is refused gets no more leases.

**Fix.** If a stated size would have the job wait for over 64 KiB more, the block is run again. At first a second holder's word was enough, so two liars could still stop the job.
Now three owners must state as much, who could forge the value anyway. Fewer do if no more are at work, or after 32 runs.

**Files** had the same fault, and one liar was enough. The size of a cargo that came set the room for the next, before anything had checked it, and keepers took padding at a cargo's end. Now only a sound cargo does so, and padding is refused.

**Cost.** A job that truly lacks the room runs a few large blocks at least twice more before it waits.

**Test.** `TestHoldersThatOverstateTheirValueStopNoJob` and `TestAVoterWhoPadsItsFilesStopsNoJob`.
