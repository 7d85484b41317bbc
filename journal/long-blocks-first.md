# Long blocks first, and who confirms in a lopsided group

This follows [the-real-fleet](the-real-fleet.md). The policy before both changes is in commit 05d44a7. The variants that lost were never committed.

## Where `field`'s time goes

An ideal run of `field` takes 9.8 shard times, so two take 19.6 and a stretch of 2.5 allows 24.5. We traced one job on 10,000 honest agents. It took 23.5.

| Lost | Shard times | Why |
|---|---|---|
| Third votes | 1.1 | A fair draw gives the largest machines no more than middling ones, so confirmations can use only about 60% of the fleet. Reaching the rest takes more looks than a job can afford. |
| Idle slots before the tail | 0.6 | The same |
| The tail | 2.2 | Fewer than 50 blocks were open for the last 1.5 shard times. The last three cost 3.8, 3.9 and 6.3 times the mean. |

With liars, one catch on a block that had been moved took all of the job's chances, and 280,000 blocks needed a third vote. That led to a stake for each vote (0ee99b0).

## Measuring a tail on a small fleet

A job at full size takes minutes to simulate, and single jobs differ by 0.1. A twentieth of the fleet is quick, but has a twentieth of the longest shards.
So we gave 2,000 agents the full job's chances, and its number of shards that cost over six times the mean. We drew 346 settings at random, and fitted each effect. The standard error is 0.015 to 0.02.

| Change | Stretch |
|---|---|
| **Blocks over 2.5 times the mean go ahead of the others** | **−0.06** |
| **The same from 1.5 times** | **−0.03 more** |
| **A head start of 6.5 shard times, and not 4.5** | −0.03 or nothing, at 0.04 to 0.07 more runs |
| **An agent takes part in it until it owes 0.6 of the horizon, and not 0.8** | −0.05 |
| **Third votes once 20 to 25% of the slots are idle, and not 12%** | nothing, at 0.04 fewer runs |
| Half the deadline for long blocks; a stricter choice for a second copy | nothing |
| Judging an agent by its long-run speed, and not its present one | nothing |
| A look that costs more, and reaches larger machines | nothing |
| Copying a late first vote sooner | nothing |
| At most 10 looks for a block, and not 16 | **+0.06** |

Our wrong guess was that long blocks needed more margin. Seven seeds said so, and fourteen others did not. What they needed was the fast agents, and the
forecast hid those. It asked whether an agent could finish the new block *and all that it was owed*, and a fast agent is owed the most. So a long block went to a slow agent with a short line.
Now it counts only the other long blocks, and the patrol moves the short ones that it has made late. Those fit anywhere.

| On 2,000 agents, with the full job's longest shards | Before | After |
|---|---|---|
| Honest | 2.53 (16 jobs) | 2.42 (30) |
| With three flaky machines | 2.53 (47) | 2.46 (36) |
| Third to fifth jobs of a new pool with 80 liars | 2.56 (12) | 2.63 (12), and 2.55 (16) on eight seeds |

The last row does not show a gain. There a third of the jobs end on a late catch or its hunt, which no order of work prevents.
On `offices` and `quick` nothing changed. Jobs with few chances had a shorter head start (05d44a7), which no longer paid, and is gone.

On a busy pool each accepted shard takes 2.14 runs' worth of offered time. Letting an old job wait longer before it buys a third vote gave 2.13, and was not kept.

## Heavy tails

At a Pareto index of 2, a job's longest shard runs for hundreds of shard times. The confirmers that a draw picks are those in a fast spell, and a spell lasts 15.

| On 1,000 agents, 16 jobs | Stretch ÷ its bound |
|---|---|
| **No special rule** | 1.55 |
| Three spare confirmers at once, and an earlier deadline | 1.50 |
| Those, long-run speeds, and a wider search for a first vote's copy | 1.45 |

A head start that grows with the longest shard seen gained nothing in eight jobs, and cost 0.07 runs. None reached 1.3, so we kept none. `estimate` tells the analyst to split such shards.

The bound used to let the longest shard start first, which only a scheduler that knew the costs could do. It now starts at its turn.

## Three owners with 70, 20 and 10%

The two small owners must run every shard between them, so the floor is 3.3. We had 4.1. The large owner cast most first votes, and draws spread their confirmations
unevenly over the small owners. Each move then cost a third vote, and with three owners every third vote needs the smallest. For the last tenth of the job it worked alone.

| On 1,000 honest agents, two seeds | Stretch | Runs a shard |
|---|---|---|
| Before, one seed | 4.01 | 2.13 |
| Hardly ever buy a third vote | 3.79 | 2.06 |
| **The small owners cast the first votes, and the large one confirms** | **3.61** | 2.02 |
| Both | 3.69 | 2.01 |

First votes reach an agent as it comes free, so the scarce machines are never idle or overloaded, and the draws fall on an owner with time to spare.
This prefers one owner in a draw, so it is only for pools of up to four owners, which withstand one liar whoever is drawn. That owner must have most of the machines, because slots are only claimed.

## At full size

Over five seeds, `field` went from 2.57 to 2.51. But `offices` went from 2.19 to 2.24, and `terrain` from 2.55 to 2.60, each at 0.03 more runs a shard.
The largest allowance fell from 9.5 chances to 7.5 in the same commits, and we did not measure the two changes apart at full size. On 2,000 agents the order of blocks made no difference to `offices`.
