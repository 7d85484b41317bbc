# A stop ran everything again

**Found by** a tester, a model, with the manual's own sweep. Release 0.6.0 has it too.

**How it showed.** A job of shards under 40 ms was stopped. The shorter job kept 12 of 1,824 finished shards, and ran the rest again, with no word. Its hash was right.

**Cause.** A stop can move only the blocks that fit the shorter job's kept subtrees, so [the dispatcher keeps blocks that small](../stopping-early.md). It spared short shards that bound, since a few slow first runs made a quick job seem long. But it spared them for the whole of a job, even one of hours.

**Fix** (`keptSize`, in `dispatch/stopping.go`). Short shards are now spared only for the job's first second of work. We first measured that by the shards that had been timed. We now go by those that have been handed out, which a new leader knows too.

A second tester then showed that each of a sweep's variants got such a second of the whole fleet, so the manual's sweep still kept only 690 of 3,200 shards. A job that runs abreast now gets none. `TestAStopKeepsTheWorkOfShortShardsThatRunAbreast` failed without that.

**Cost.** A job of short shards that takes over half a minute is cut into more blocks, as other jobs are: about 4,000 at first, and 2,000 for each doubling. Each variant of a sweep that long pays the same, so a large one with shards of a millisecond may be held to the leader's pace of votes. We have not measured that. A million shards of 10 µs take the same votes as before.

A stop still runs again what that first second has cut, which was 11% of a job of 20 s in the tester's script. So it does the last half minute of a job, and the first blocks of a fleet that the servers could not otherwise keep up with. None of these grows with the job, and the manual states them.

**Test.** `TestAStopKeepsTheWorkOfALongJobOfShortShards` kept 14 of 4,032 shards without the fix, and 3,566 of 4,078 with it. The tester's script took 1.6 more runs a shard without it, and 0.2 with it.
