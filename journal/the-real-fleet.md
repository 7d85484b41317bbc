# Dispatching to the real fleet

Since changed: [long-blocks-first](long-blocks-first.md) replaces the head starts that are given here. [what-each-rule-is-worth](what-each-rule-is-worth.md) measures every rule again.

## The problem

Stretch was 2.13 on machines that had one slot and their own owner, and never paused. We gave the lab offices, slots, pauses and
drift (44c2785), and measured the same dispatcher on 40,000 simulated agents. These are medians of five seeds.

| Run | Cold | Warm | Runs a shard | 99% to sealed, in shard times |
|---|---|---|---|---|
| `full` | 2.34 | 2.13 | 2.02 | 4.4 |
| `offices` | 3.08 | 2.72 | 2.39 | 6.1 |
| `field` | 4.09 | 3.37 | 2.26 | 7.3 |

A pause threw running shards away, and each redraw used up the job's chances. With several slots the job is only ten shard times
long, so each shard time of tail adds 0.1. And the dispatcher guessed at every agent's timing from when answers came.

## The design

The old policy is in commit 44c2785. The bookkeeping of tasks and leases stayed. The policy was written again (688341e) around three things.

- **Agents time their own shards.** That removed the guesses about urgent leases, compiling and reconnections.
- **One forecast.** A lease ends after its agent's absence, its download, its place in the queue and its own run. A pause, a lost
  connection and a download are each a wait with a usual length, so none needs its own rule: the lease stays until its job needs it.
- **One outlook for each job**, worked out at each tick: its horizon, its deadline and the share of its capacity that it really gets.
  That last figure covers a group with one large owner, a slow leader and slow downloads alike.

`Tuning` went from 18 fields to 3. About twenty constants remain, so the numbers are fewer only in part.

## What the tail is made of

We expected long shards on slow machines. Listing the last open blocks showed mostly errors of our own.

| Found | Mended by |
|---|---|
| Each try that failed got another 1.5 shard times, so a chain of bad luck never ended | a floor of half a shard time: 2.59 to 2.43 |
| Most looks went to rescues that found nobody better: 44,000 vain draws in one shard time | asking the census first, which looks at nobody; and trying again those that a draw had passed over |
| The mean cost followed the last 10,000 answers, which are the longest, and so seemed 60% too high | a mean that forgets nothing |
| A region's mean was that of its cheapest shards while it was being run | counting only its scouts |
| Speeds and costs, each learnt from the other, drifted together by a factor of 60 in four minutes | leaving out what all answers have in common |

We tried holding speeds to the ledger's by their mean ratio (688341e). In a new pool the ledger's own scale moves, and the horizon doubled
in one step. The bias that replaced it had its own fault. Three machines that ran a thousand times as fast as the rest were held at a limit,
so they surprised it for ever, and all other speeds fell until no lease seemed late. A fault run found that (91e60f8).

## Tuning

Single runs differ by more than most changes do. So we drew 1,204 settings of 26 numbers at random, ran each on `field` with 10,000
honest agents, and fitted the effect of each number. Then we drew 662 more near the best, on 20,000 agents. The drawn settings were not committed.

| Number | From its worst quarter to its best, on `field` |
|---|---|
| Buy third votes once 12% of the slots are idle, and not 70% | 0.32 |
| A head start of 6 shard times, and not 3 | 0.15 |
| First votes for slower agents | 0.15, but `offices` loses 0.07 past a fifth of the horizon |
| Stop a draw only for the fastest 2% | 0.09 |
| Forecast each run 1.5 times as long; leave time to run it again | 0.08 and 0.07 **worse**: both were removed (62e49a5 has them) |
| How much better a move must be; the patience for known and unknown costs; how fast speeds are learnt | under 0.03 each |

A second copy of a late run while slots are idle, and more runs for the few longest shards, are each worth about 0.02.

The search had no liars, and that misled us. With a long head start, liars are caught only when most blocks have had their first vote,
on blocks that have been moved several times, so one catch can use up a job's chances. With 80 liars among 4,000 agents, 3 of 12 warm jobs
took over 2.9 at a head start of 6, and none at 3.5. We chose 4.5.

Real pools of 2,000 agents then showed the same for a job of 100,000 shards, whose allowance pays for one look. There the new dispatcher (9b1fb5c)
lost to the old on `field`, 2.70 to 2.58, because every move cost a third vote: 2.3 runs a shard against 2.02. Such jobs now get a head start of 2.5,
which in the simulator took their runs from 2.26 to 2.19.

At full size a new pool's first job took 3.5 to 5.0, though a quarter of the fleet took 3.1. After a catch the ledger counts blocks again in steps, and the next
step waited for a tick. Asked for at once, three of those seeds take 3.4. Before that change, five seeds' third jobs took 2.41, 2.53, 3.18, 3.30 and 3.36, and the three
slow ones had spent 2.3 to 2.5 runs a shard. So the allowance, and no longer the tail, decides whether a job on `field` is quick.

Confirming the longest blocks first also had a price that stretch does not show: a job's shortest blocks waited until its end, and its
finished first shards hardly grew. It now applies only to a job's last 16 shard times.

## At full size

Five seeds, each the median of its third to fifth jobs: `field` went from 3.37 to 2.57, `offices` from 2.72 to 2.19, and `full` from 2.13 to 2.12.

Then we ran `field` on 40,000 real agents with the flood model, and got 5.3 cold and 4.3 for the second job. Our wrong guess was that the leader's CPU
did not matter, because `tidelab bench votes` takes over 100,000 votes a second. There, a few agents send batches of tiny values. Here each vote
comes alone, with a wide value, and causes a draw among 40,000 agents. The leader's lock was always busy at 12,000 votes a second, where 20,400 were needed:
45% in the dispatcher, 13% in the ledger, 12% in checking values and 4% in MACs. We had tuned on a simulator whose leader is free, and ran the real thing too late
to do more than cheapen the forecasts (71d8d7f).

## What is left

[long-blocks-first](long-blocks-first.md) has the later changes to a job's end.

- **The leader's lock** has [an entry of its own](the-leaders-lock.md). The simulator still charges nothing for the leader's time.
- **A new pool.** About twenty flaky machines earn trust and are then caught in its first job, which no allowance of nine chances survives.
  Most of that job takes three votes.
- **Shards of hours.** With 2% of the machines leaving each hour, half of them never have ten blocks confirmed. Two-hour shards take 2.8 runs.
- **Newcomers in a draw.** A novice that a draw finds is passed over, and still costs a look. With ten-minute shards one agent in fifteen is a novice.
  Leaving novices out of the draw, and raising the price of a look to match, was not tried.
- **Heavy tails.** The longest shard must be confirmed by a machine that a draw finds, and nobody knows where in the job it is.
- **A catch near the end.** Its hunt holds the seal back for three or four shard times, which is a third of what a `field` job may lose.
