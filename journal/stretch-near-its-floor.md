# Stretch near its floor

**The problem.** At its true pace, a pool's second `field` job took 3.76 times one pass of its fleet, where two votes need 2. We booked every slot's time in the simulator to what it did.
The checks of the first job's seal took 1.1. On an honest fleet the rest was 0.28 of third votes, 0.19 of idle slots and 0.07 of lost runs.

Unless a row says otherwise, the figures are of `field` on 500 agents at its true pace. Trials used seeds from 101 on, and the targets' seeds only for the result. The trials' switches and the losing rules were not committed.

## The result

| `tidelab sim stretch`, 8 seeds: median (worst) | Before | After | Target |
|---|---|---|---|
| `field --agents 500 --speed-up 1 --jobs 2`, the second job | 3.76 (3.81) | 2.60 (3.01); over 24 seeds 2.51 (3.22) | 2.5 |
| `desktops --agents 2000 --jobs 3`, the third job | 4.53 (4.58) | 3.35 (3.48) | 3.25 |
| The same at `paired` | not run | 2.47 (2.58) | 2.35 |

A new pool's first `field` job had provisional outputs for 0.21 of its shards at half of its wait. Afterwards the median was 0.21 on those seeds, but 0.06 on 16 others.

| `tidelab sim trust`: before; after | An idle leader | A busy one |
|---|---|---|
| `plotter --agents 4000 --shards 10000 --share 0.02 --fleet field --tactics tail --seed 1001`: wrong jobs of 100 | 2; 2 | 3; 0 |
| Their exact odds of wins by two, summed | 3.28; 3.32 | 3.56; 3.38 |
| `same-bug --agents 200 --shards 510 --share 0.1`: wrong jobs of 2,000 | 3; 3 | 2; 1 |

The busy leaders had `--vote-time 250us --votes-per-second 3000`, and `5ms` with `150`. The counts are too few to show a change of under threefold in wins by three.
One of the idle leader's two later wins, with seed 1049, at first stayed undisputed. Five colluders had outvoted two honest machines on a late block, and a rule from before 0.7.0 counted a block with spare backers as checked.
Such a block has had the most candidates, so it now gets its fourth vote, unless no other owner is left. That seal is then disputed, and both machines are cleared.

## Checks wait for idle slots

One clock for all checks let them take busy slots after ten minutes. Now each seal has its own wait, counted from its date, so a new leader restarts none (`dispatch/checkturns.go`).
By itself that took the second job from 3.76 to 2.59.

It only moves work, so we ran 20 machines that are never idle for 48 hours, with a new leader every five (`TestAPoolThatIsNeverIdleChecksEverySealWithinADay`).

| Rule | Jobs of 200 shards: shards accepted; longest that a seal was unchecked | Jobs of 2,000 |
|---|---|---|
| 0.7.0 | 12,546; 47 h | 15,077; 45 h |
| Busy slots after 12 hours, and most of the fleet after 18 | 11,659; 31 h | 15,810; 34 h |
| **And most of the fleet once wait and backlog together come to 15 hours** | 10,106; 15 h | 13,128; 23 h |

The first and last rows are not of one tick, and pages grew between them. Such jobs owe more work in checks than they took, since the second engine is four times as slow.
A tester then ran both releases with one tick, and went on until every check had ended:

| Jobs, and release | Shards accepted in 48 hours | Check runs done by then; shards still owed one | Runs a shard in the end |
|---|---|---|---|
| 200 shards, 0.7.0 | 12,645 | 7,296; 5,306 | 4.000 |
| 200 shards, now | 11,112 | 8,403; 2,600 | 4.000 |
| 2,000 shards, 0.7.0 | 14,359 | 16,298; 1,384 | 3.500 |
| 2,000 shards, now | 14,658 | 16,924; 2,019 | 3.500 |

Nothing is wasted. With a sample's run at four times an ordinary one, the small jobs' 48 hours did the work of 67,100 runs in 0.7.0, and of 67,000 now.
0.7.0 accepted more only by leaving checks undone, so a day's limit and its pace cannot both be had there, and that target is missed by 12%. Jobs of 20,000 shards or more, whose samples are cheap, were not run for 48 hours.

Our wrong guess was that a fixed wait would do. Twelve hours of jobs leave up to 17 hours of checks. We also first measured the backlog by the leader's speeds, which fell twentyfold in four hours of heavy churn with firm checks. That drift is not explained.

## The early look bought third votes

It was thought to cost 0.03. On a job whose budget pays for one candidate it cost 0.08: nearly a third of the first fifth's blocks were moved, and each move cost a third vote.
Those blocks now go ahead in their agents' lines, which is free. One is moved at the price of a vote only when it has under 1.5 times its own length left.

## Small machines took first votes that they had no time for

In a head start an agent took first votes until it owed 0.6 of the horizon. But a small machine is drawn at nearly its full rate, and never catches up. It now counts the draws still to come.

| One honest job, 10 to 15 seeds | Stretch | Runs a shard | Pairs of candidates a block |
|---|---|---|---|
| Before | 2.556 ± 0.007 | 2.34 | 17 |
| **Count the draws to come** | 2.528 ± 0.011 | 2.29 | 14 |
| **And the cheaper early look, with a shorter head start** | 2.494 ± 0.007 | 2.25 | 13 |
| And no early look at all | 2.447 ± 0.008 | 2.26 | 15 |

On `desktops` the two took 3.29 to 3.23. With the largest budget on 2,000 agents they gain nothing: 2.39 before, and 2.40 after.

## What gained nothing

| Trial | Result |
|---|---|
| Copy a first vote that is four shard times old | 2.53 to 2.55 |
| Confirm long blocks early | 2.53 to 2.54. Both, on 2,000 agents: 2.37 to 2.40. |
| Hold every block to six candidates | 2.53 to 2.65, with 6 pairs of candidates a block in place of 16. The manual now states the wider limit, with which its risks were counted. |
| Buy third votes once 12% of the slots idle | 0.02 better, with twice the pairs of candidates |
| Weigh a draw by who is ready: pass over the busiest quarter, judged against fresh samples | 0.01 better. An office that is always ready gains a third, and to allow for that loses 0.05. |
| Stake one candidate on the first half of a job (two flaky machines, the largest budget) | 2.51 to 2.55 on average, though the worst of 20 went from 3.15 to 2.98 |

## One flaky machine still costs a small job its pairs

A job of up to 100,000 shards has a budget of 2.3 candidates, and one costs 1.25 on eight classes and about 2.3 among offices. So the first wrong first vote ends its pairs.
A gambler can do all that a flaky machine does, so a job that survives two gives colluders two gambles. Selling the rest of the budget at random would keep the bound, but nearly doubles the counted wins on eight classes. We did not build it.

What is left is to catch such machines elsewhere. An upheld third or fourth vote now counts towards its worker's record, so a newcomer is trusted, or caught, in idle time. That needs some seal to be owed checks, and gains nothing when jobs follow each other at once.

## Why a seal comes after the last accepted shard

The count of accepted shards never falls, so it hides a late catch. In jobs with three catches, the time after the last acceptance was on average 0.23 shard times of reopened blocks, 0.30 of a fault search, and 0.04 of folding.
Both waits are what keeps a shared bug out of the seal, and stay. This is the likely cause of the 15 s in [where-the-time-goes](where-the-time-goes.md), but that run's log was not read.
