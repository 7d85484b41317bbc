# The time left was too short

**How it showed.** On the web page, a flood job's time left was about a fifth of the truth.

**Cause.** It was the dispatcher's *horizon*, which sets deadlines, and is meant to be the least time that the job could take. Four things were missing from it:

1. A study runs several jobs at once, and each took its analyst's whole share for its own.
2. A job may get far less than its share, as when one owner has most machines.
3. The last shard's runs follow each other.
4. A study's later shards are larger floods, and the cheap ones are timed first.

**Fix.** `Dispatcher.TimeLeft` adds the work of the analyst's jobs that go first or keep level, divides by the share that the jobs really get, and adds a tail.
A set's time left is one such sum over its running jobs.

That left Muncie's extra floods at 3 s where 22 were left, since nothing shows that shards are dear until they begin. So a job of 32 to 128 shards now has four regions, and every third block comes from the next of them, as in a large job.
The forecast prices each region by itself, and counts how long untimed runs have been under way.

| The forecast over the truth, as the median of all looks | Before | Without regions | With them |
|---|---|---|---|
| Muncie on three real agents, one run each | 0.38 | 0.50 | 1.16 |
| The same, at the tenth and ninetieth percentiles | 0.19, 0.58 | 0.18, 1.05 | 0.64, 1.59 |
| Simulated: 5,000 shards on 100 agents | 0.99 | 1.02 | 1.02 |
| Simulated: 100 shards on 100 agents | 0.40 | 0.69 | 0.75 |
| Simulated: 48 shards whose cost rises a hundredfold | 0.36 | 0.46 | 0.85 |
| Simulated: three owners, one with 70% | 0.51 | 0.83 | 0.83 |

A second run of Muncie, with the range of sizes that is in force, gave a median of 0.97, and 0.58 and 1.53 at those percentiles. In full mode, with 300 years, the median went from 0.58 to 0.84.

**Cost.** A small job's finished first shards grow up to a third more slowly. Over 20 seeds its stretch stayed the same or fell: from 3.61 to 3.46 for 48 rising shards, and from 6.39 to 6.05 for 100 shards on 100 agents.

**What failed.** Before the regions, the blocks that are open stood for the rest. Going on in a line from the mean through those gained nothing in simulation. In full mode it once said 284 s where 27 were left, since a rare long shard stays open longest.
The share that a job gets misled at first too: its first measure falls while the job before it is ending, and once made 25 s into 95.

Regions for all jobs up to 2,047 shards cut the stretch of 500 rising shards from 3.47 to 3.26. But they moved the small jobs' wait in `TestAnalystsGetEqualShares` from 9.9 to 10.3 shard times, past its limit of 10.
That is probably chance, since twelve seeds of one of its two fleets gave 10.3 either way. The range was narrowed to what flood studies need all the same.

**What remains.** Jobs of up to 2,047 shards [got regions later](time-left-is-still-short.md). One of under 32 has none, so its forecast is too short if its costs rise. A job that waits behind others, or has too few timings, shows no time left.

**Test.** `TestTheTimeLeftIsNearTheTruth` has three cases that the horizon misses.
