# Stakes: what an honest fault should cost a job

## The problem

A new pool's first job took 2.76 on `full` and 3.36 on `field`, against 2.12 and 2.57 when warm. About twenty flaky machines earn trust and are
caught, the job runs out of chances, and the rest of it takes three votes. A warm job on `field` could lose all its chances to one catch, on a block that had been moved often.
And the largest jobs were too risky: 9.5 chances give 80 plotters 1.9%, where the first release had shown 1.6%.

## What no design can do

A plotter can copy whatever a flaky machine does: it can be wrong once, on any shard, and fail or pass any test afterwards. A win looks like no fault at all.
So if a job goes on at two votes through k wrong first votes, plotters get k gambles, each at the odds of a look. A risk of 1.6% pays for seven
faults on `full`, and three on `field`, where a look is twice as dear. All that is left to choose is which first votes get the chances, and not to charge more than a gamble could have won.

| Idea | Why not |
|---|---|
| Forgive a catch if machines are caught as often while confirming | A plotter burns one identity as a confirmer for each gamble. 80 then get 40 gambles. |
| Forgive faults that do not repeat, or those of offices | The first is free to copy. The second gives insiders of several offices an allowance each. |
| Fixed partners, or secret cells with their own chances | Each gamble still wins at the plotters' share, and 80 of them make 8%. |
| Afterwards, give third votes only to the stretches of the job that had faults | The gamble that wins is in a stretch that had none. |
| A sting: send a contested block to 2,000 machines, and forgive the catch if none backs the lie | Plotters back a lie only in its first moments. Real draws would have to be delayed at random to look the same, which a job's end cannot afford. It is the one idea that escapes the bound, and is not built. |
| Let the part of a look that the chances still pay for count at random | It uses the whole allowance on every fleet, and so raises the risk where a look is dear. |

## What we built

- **A stake for each first vote.** Looks beyond it make no quorum of two, so a catch is charged no more. The ledger only enforces it.
  Choosing it is the leader's policy, which can change without a new version of the rules.
- **Stakes go to long records while faults are thick.** The leader learns the rate from all catches, also the free ones of novices and confirmers. An honest pool pays nothing.
- **One charge for a machine.** A trace showed one machine charged three times, for lies that it told before the first was judged. If that one is caught they are all void, so they were no further chances.

We chose the rule for stakes on a rough model, with 300 seeds for each row. These are mean runs a shard in a first job, with 8 chances.

| Who gets a stake | `full` | `field` |
|---|---|---|
| everyone | 2.53 | 2.85 |
| everyone, but only one look | 2.52 | 2.84 |
| a share of the allowance that grows with the record | 2.47 | 2.75 |
| a record of 60 shards; of 100 | 2.38; 2.54 | 2.70; 2.62 |
| **those on whom the job could afford the faults that it expects** | 2.40 | 2.61 |

The simulator gave much less. On 4,000 agents with as many flaky machines as 40,000 have, and 7.8 chances, these are mean stretches of a first job:

| | `full` | `offices` | `field` | `field`, second job |
|---|---|---|---|---|
| Seeds | 72 | 48 | 36 | 36 |
| Everyone gets all that is left | 2.71 | 3.06 | 3.42 | 2.87 |
| **Stakes** | 2.66 | 2.92 | 3.32 | 2.82 |
| Stakes of 0.6 times as much | | | 3.29 | 2.74 |
| Stakes of at most two looks | | | 3.26 | 2.77 |

The last three rows differ by no more than their noise. With one charge for a machine, 14 other seeds gave 2.70 to 2.62 on `full`, and no gain on `field`: 3.24 to 3.29, though its runs fell from 2.90 to 2.81.

The model and the losing rules were never committed. The last commit without stakes is a883a86.

The model had no queues. On `field` a confirmation comes several shard times after its first vote, in a job that is eleven long. So novices cast two fifths
of the first votes, whatever we stake, and records and catches come too late to steer by. We expected the first job to come within 0.5 of a warm one, and on `field` it cannot.

## Three gaps in the draw

- **A look never cost more than the whole allowance.** On a lopsided fleet plotters got more than the job paid for: 3.7% where the bound was 2%, in a trial with one chance.
  Such a look is now sold only to a share of the blocks.
- **Claimed slots.** Chances were capped at the 95th percentile of capacity. In a pool of under 30 that is one of the two largest machines, so two who claimed 256 slots won nearly every draw.
  Capacity now counts up to four times the median. A small pool with a few true servers pays with more looks.
- **An office and one accomplice.** Drawing offices less for everyone would raise the price of every look by 14% to get from 6.7% to 4.1%. Drawing only the largest less is no use, since it can pause
  machines until it is second. But the accomplice that an office can make for itself is a small owner, and those cast few of the first votes. For them alone the draw keeps 60% of its weight.

## Measuring a risk of one in 200

A trial costs what the leader would spend, over half of it in rescues near the job's end. A job of 2 million single shards takes four minutes and 4.5 GB, and trials ran one on each core, which is why they ran out of memory.
Telling 1.5% from 1.6% by counting would take half a core-year. So the simulator now adds up the exact odds of each look for a gamble, which a few jobs settle.

We tried the same for wins at a full quorum, as the product of the odds of two draws. It gave 18 where at most 3 happened, because a plotter who is looked at is often busy, or is caught on a gamble of its own.
Those wins are counted instead, at ten times the plotters' share, and divided by 100. That also explained the rates at ten times the share that had looked too high: most of their wins were of this kind.
They are up to a quarter of the risk in a job of 100,000 shards. No rule bounds them.

## The losers' code

Commit 41bdfea is the last without stakes, and has the three gaps in the draw. The ideas of the first table, the rough model and the other rules for stakes were never committed.

They also move with the dispatcher. On `field` they were 4 of 90 jobs at 6c7415c, and 22 of 203 at 25ed61a, whose tail policy differs. With classes of 95% and 5%, one batch had 10 of 90
(as many without stakes, on the same seeds) and another 9 of 301. The next step would be to limit a full quorum's looks as we do a pair's.

## One wrong job

With classes of 95% and 5%, `same-bug` sealed one job of 1,000 wrong, and does so without stakes too. The fleet's two faulty machines were both of the large class, and
met on the only bad shard that either ran. By calculation that happens in one to four jobs of 10,000, at any size. Only a third vote on every block of the large class would lower it, and we did not pay that.
