# The long tail

**The problem.** On separate hosts, warm `field` jobs of 2,000,000 shards took 2.60 at 2.13 runs a shard, and 28 to 32 s from 99% to the seal. The target is 2.4.
**The change below is not in the product, and that target is still missed.** The commit before this entry's has it.
We ran that job in the simulator on an honest, trusted fleet with a round trip of 50 ms, and listed the leases of its last blocks. It took 2.53 at 2.07 runs, with a tail of 28 s.
The trials' switches and their harness were not committed. They used seeds from 101 on, and the largest job's risk budget.

## Where the time went

One pass is 98 s, so two are 196 s, and the job took 248 s. The simulator's bound, which allows for the longest shard but for no pause, is 2.00.

| Seconds over two passes | Cause |
|---|---|
| 7 | third votes |
| 6 | slots that idled while shards were uncut: slow machines were kept from first votes for most of the job |
| about 11 | slots that idled while confirmations were queued on others, and cancelled runs |
| 28 | the tail |

The last blocks cost 2.5 to 6 times the mean. Half had been cut in the last 20 s of cutting, when only fast machines with time to spare took shards. One long run in four meets a pause or a slower speed,
and a moved confirmation needs two more. Each copy began only once the last had failed, so the job ended with the block that had failed three or four times in a row.

## The change that we tried

It is for a job of pairs that has the pool to itself, and takes it over seven shard times a pass. Its head start begins sooner, with a lighter load, and slow machines go on casting first votes.
Long or late blocks also go to the candidates that their draws had passed over. Those are paid for.

These trials have 1,000 agents and three seeds. The times are seconds over two passes, and those of the last blocks are good to about 3 s. Each row adds to the last row in bold.

| Change | 99% done | The last six | Runs a shard | Pairs of candidates a block |
|---|---|---|---|---|
| **Before** | 22.0 | 29.0 | 2.084 | 11.2 |
| A head start from 7 shard times | 22.0 | 29.9 | 2.097 | 12.5 |
| **From 10, at a load of 0.7** | 20.8 | 28.5 | 2.083 | 11.5 |
| Only blocks of twice the mean go ahead | 19.4 | 26.2 | 2.082 | 11.4 |
| A first vote may take 0.3 of the horizon | 19.4 | 29.3 | 2.088 | 12.3 |
| **Both, at a load of 0.6** | 17.9 | 27.0 | 2.072 | 11.0 |
| And 0.5 of the horizon | 17.3 | 25.6 | 2.071 | 10.4 |
| Three spares, at a load of 0.65 | 18.7 | 24.3 | 2.080 | 12.8 |
| A lease has 0.8 shard times, at that load | 18.0 | 27.6 | 2.068 | 7.9 |
| **All together** | 18.0 | 25.5 | 2.071 | 7.9 |

At full size that ended the bulk 4 s sooner and the 14th last block 7 s sooner, at 2.05 runs a shard. But the job still took 2.52: its last block was a first vote whose copy had waited 61 s behind confirmations that were put off.
So such copies were put ahead, and a first vote's patience no longer doubled. That form was not run at full size.

| With all of it | Before | After |
|---|---|---|
| `field`, 1,000 agents, three fresh seeds | 2.35 | 2.31 |
| `desktops` at `paired`, 500 agents, four seeds | 2.33 | 2.29 |
| `desktops` with three votes, the same | 3.26 | 3.31, so such jobs were left out |

Before those last steps, `sim stretch field --agents 500 --speed-up 1 --jobs 2 --seeds 8` gave a second job of 2.52, with a worst of 3.22. Its earlier record is 2.60 and 3.01.

## The colluders' odds

The trial is `tidelab sim trust plotter --fleet field --agents 200 --shards 12000 --share 0.05 --as-if-shards 2000000`, with the change off and on. The manual's trials are too short to meet it.
A patch added up each gamble's exact chance that two of its candidates were colluders. The rule for a confirmed lie stayed on.

| Tactics | Jobs: off; on | Odds by three | Odds by two | Wrong jobs |
|---|---|---|---|---|
| `at-once` | 24; 24 | 8.7; 8.4, each ± 2.8 | 6.5; 6.5 | 0; 0 |
| `linger` | 24; 24 | 30; 34, each ± 3.5 | 1.8; 2.1 | 0; 0 |
| `linger` on further seeds, run since that row was in doubt, and ended by the clock | 49; 48 | 75; 58, each ± 5 | 2.6; 3.5 | 0; 0 |
| `tail`, on an earlier form, and summed over pairs of candidates | 30; 30 | 91; 88, each ± 11 | 7.6; 7.2 | 0; 1 |

No busy leader and no `paired` job was counted. With or without the change, a lingering gamble had 25 to 58 candidates on average, far over the 16 that the manual names. The cause was [found later](colluders-recounted.md#too-many-candidates).

## Why it was left out

It gains about 0.04, and no run at full size showed that. One seed of `TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily` took 2.204 with it, against a limit of 2.2, and half of the simulator's long tests were not run.
The odds by two of lingering colluders were a quarter higher, which may be chance. To take it up, settle those three first.

## What gained nothing

| Trial | Result |
|---|---|
| A deadline that is a shard time later for short blocks, and earlier for long ones | A seventh of the pairs of candidates, but 12 s slower: a deadline that moves with the horizon always leaves that long |
| An earlier deadline for long blocks alone | No quicker, with up to half as many pairs again |
| A quarter of the deadline for a first vote | 2 s slower |
| A head start at a load of 1.1 | 0.03 more runs a shard and a third more pairs, for about 1 s |
| Spares that the block counts on | Quicker, but they led to fresh draws |
| Third votes only once 40% of the slots idle | 0.03 fewer runs and a third fewer pairs, but 2 s slower |

**A wrong guess.** We first stood in for the large job with a small one of more varied costs. That ends with its one longest shard, which no spare helps. The large one ends with bad luck on middling ones.
