# Small jobs and young sweeps on a full fleet

In a simulated day, small jobs had a median of 2.6 shard times, and a p99 of 15. We guessed that their leases waited behind large blocks. They do not, since an urgent lease gets the next free slot.
A trace of the slowest jobs showed two other causes.

- **They were not cut for up to 18 shard times.** Fresh work goes to an agent that has room, in the order of the fair share. The fast agents were owed confirmations, and the analyst's own sweep had used up the share. Having waited so long, the job then took any agent, and one had a ninth of the usual speed.
- **An urgent lease was kept back while another ran.** On a machine of one slot it then arrived just after an ordinary shard had begun.

The *day* below has 400 machines of `desktops`, 12 analysts and two sweeps. The *crowd* is that of `TestSmallJobsOnABusyPoolAreQuickOnEverySeed`, whose times are in median shard times. Each row has two to eight seeds.

| Change | The day's p99 | In its exodus | The crowd's mean p99 | Its median |
|---|---|---|---|---|
| None | 14.4 to 16.8 | 16.2 to 19.3 | 8.7 | 5.5 |
| A small job is cut at once, and each block is drawn for, by itself | 4.4 to 7.7 | 7.1 to 9.3 | 9.1 | 5.6 |
| An ending job's lease is sent while another urgent one runs, by itself | 13.3 to 15.6 | 17.2 to 17.5 | 8.4 | 4.9 |
| **Both, and the first draw looks at 32 agents and allows for a long shard** | 4.1 to 6.1 | 7.3 to 12.1 | 7.9 | 4.4 |

With the sweeps' changes below, the crowd's p99 is 6.6 to 9.5 over 48 seeds, in place of 7.4 to 10.2, and the day's is 5.0 to 6.7 over four.
Two more rules changed less than seeds do, and were left out: to keep agents with room from taking a small job first, and to expect a free slot before a wide block has ended.
What remains is one long shard that runs twice in a row. To choose its confirmers from more candidates would help colluders.

A small job is charged as any other. An analyst's go ahead only up to half of that analyst's part of the fleet and of the votes. With a hundred times that bound, a stream of them left a rival 4% of the fleet, in place of 44%.
Nothing goes ahead while the leader is behind, or while no slot will soon come free: behind endless shards, a job that was all cut got only one slot taken back for it.

## Young sweeps

A stop goes by the slowest variant, and is refused while that has under a quarter of the mean. On a full fleet a variant's accepted shards trail those that are cut by 10 to 15 shard times. So a young variant's progress hung on one or two blocks.

The table has the slowest variant over the mean, in the worst of three sweeps of 60 variants, at ages of 20, 30 and 45 shard times. Each gets about two shards in a shard time. Each cell is one seed.

| | Equal costs | Costs 100-fold apart | Equal, with few votes to spend | 100-fold, with few votes |
|---|---|---|---|---|
| Before | 0.21, 0.69, 0.80 | 0, 0.05, 0.38 | 0, 0, 0.69 | 0, 0, 0 |
| Turns of one block | 0.37, 0.57, 0.77 | 0.11, 0.25, 0.57 | 0, 0.34, 0.73 | 0, 0, 0.05 |
| Also, a block has a quarter of the variant's shards so far | 0.52, 0.66, 0.75 | 0.20, 0.52, 0.70 | 0.45, 0.49, 0.65 | 0.24, 0.21, 0.38 |
| Also, shards under way count half in a variant's lead | 0.52, 0.68, 0.77 | 0.28, 0.67, 0.81 | 0.43, 0.58, 0.75 | 0.24, 0.17, 0.48 |
| **The last two, with turns of up to eight shards** | 0.47, 0.71, 0.71 | 0.31, 0.43, 0.80 | 0.46, 0.52, 0.74 | 0.06, 0.25, 0.44 |

Turns of one block were left out, since the leader would have a job in hand for each block under way. The small first blocks cost 10 to 30% more votes over those 45 shard times, so they grow while the leader is short.
A shorter deadline for a young sweep's blocks gained about 0.05, but moved their leases back and forth between agents. To make each variant's first block urgent gained nothing.

So a sweep does not reach 0.8 until its variants have about 100 shards each, and later if they are unequal and votes are short.
On real processes, `tidelab bench mix --agents 600 --shards 30000 --variants 30 --faster 8` gave 0.76 at about 35 shards each, and all ten sweeps were stopped. That is one run.
