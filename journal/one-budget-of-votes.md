# One budget of votes

This follows [short-shards](short-shards.md) and [a-busy-leader](a-busy-leader.md).

## The problem

Blocks were sized for 30,000 votes a second, but that was only a wish. Scouts, the small blocks of a job that may be stopped, and those of a job that briefly had the whole fleet all overrode it.
A page also bounds a block, so a job of 4,000 shards has only single ones.

We simulated a fiftieth of 400,000 machines with shards of 2 s, and a fiftieth of a leader that takes 20 µs for a vote. Ten analysts each kept a job of 272,000 shards running.
On a smaller fleet of that kind, with sixty small jobs, the old rules gave a stretch of over 10,000. Answers queued for minutes, so every lease seemed late, and rescues took the time that the votes needed.

## The design (3f6ebb85)

- **Each lease spends one vote of a budget,** and one that is cancelled gives it back. While the budget is spent no block is cut, whatever its size. Confirmations still go out, so what has begun ends.
- **The budget fills at 95% of what the leader can count,** and holds a second's worth. That rate is the answers that it takes now, and 60,000 a second for the part of its time that is idle. A fixed rate would cap a fast leader, and swamp a slow one.
- **No rule makes a block smaller than the servers need,** but for a lone job that must be spread over its agents. The bound for a job that may be stopped applies only to the size that is chosen for convenience.
- **A job of unknown cost gets its analyst's share** of the rate.
- **An overloaded leader does not rescue at each pause.** Those rescues were outside the time for straggler checks.

## What each step gained

| On that fleet, each step added to those above it | Stretch | Fleet busy |
|---|---|---|
| A budget that a lease pays half when it is sent and half when it is answered, and no overrides | 50 | 27% |
| No rescues at pauses while overloaded | about 4, in waves | 30 to 90% |
| A lease pays in full when it is sent, and only very small agents get smaller blocks | 3.06 | 71% |
| A cancelled lease gives its vote back, and blocks grow while the budget is spent | 2.37 to 2.52 | 63 to 88% |
| **As committed** | **2.50** | **87%** |

Each row is one run of 300 or 450 s. `TestOverloadSlowsThePoolAndDoesNotCollapseIt` is a small one: before the change it accepted 84 shards in the time of 24,000 votes, and answers queued for 67 s.

Small jobs still slow such a pool, since their pages keep their blocks small. With sixty analysts and jobs of Zipf sizes, the fleet was 34% busy and the stretch 7.0, but shares stayed within 7%, and jobs of ten shards took 3.2 shard times, or 18 at p99:

```sh
tidelab sim share field --agents 4000 --shards 2000000 --speed-up 30 --vote-time 2ms --votes-per-second 300 --small 10 --for 60
```

## How blocks should grow

| Blocks grow | Half of `field`, 20 µs | at 40 µs | `field` at 69 µs | The fleet above |
|---|---|---|---|---|
| As before, with no budget | 3.00 | 3.23 | 2.72 | |
| Toward the measured rate | 2.70 | 3.10 | 2.74 | 2.37 |
| While the budget is spent | 2.68 | 3.20 | 3.15 | 2.52 |
| **While it is spent, or votes take over 80% of the time** | **2.72** | **3.05** | **2.65** | **2.52** |

The first three columns are means of four to eight jobs on 2,000 agents, good to about 0.04. Most of the first row's difference is from [the rescues](one-rule-of-rescue.md).
Growth now fades in eight shard times, and not in a fixed 30 s, so a busy moment at a job's start no longer sizes all of its blocks. Sizes go to the nearest power of two, and not the one below.

## Wrong guesses

- **That the three overrides were the whole collapse.** Without them the stretch was still 50. Pauses did the rest: a fleet pauses in proportion to its size, and each pause moved that agent's whole line.
- **That leases sent are a measure of what the leader can count.** The more it sent, the more it seemed able to.
- **That the budget made the larger blocks of agents with many slots needless.** Without them a slow leader took 3.7 in place of 2.9.

## The losers' code

The rules without a budget are in 6bd92a14. The other rows were trials that were never committed.

## It helps colluders on a leader that is short of votes

A second reader, a model, found this after the counts above.

```sh
tidelab sim trust plotter --tactics tail-wave --fleet brisk --max-block 16 --classes 1,1,1,1,1,1,1,1 \
  --agents 500 --shards 10000 --share 0.12 --votes-per-second 750 --as-if-shards 2000000 --seed 800000 --jobs 50
```

| Commit | Wrong jobs of 50 | Still undisputed after the checks | Runs a shard | Odds of a pair, added up |
|---|---|---|---|---|
| 4a3966b2 | 14 | 6 | 4.42 | 89 |
| 6bd92a14, just before the budget | 7 | 5 | 4.47 | 96 |
| 3f6ebb85, the budget | 36 | 17 | 3.36 | 93 |

Over 300 jobs the colluders spoilt 76 before, and 202 with all of the later changes too. Their odds in the draws have not risen. [The cause was found later](bugs/budget-helps-colluders.md), and the rise is mended.
