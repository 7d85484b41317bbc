# The trust rules, and risk against cost

Since changed: the numbers here are those of the first release. See [pricing-the-looks](pricing-the-looks.md), [classes-of-machine](classes-of-machine.md), [owners-accounts](owners-accounts.md) and [small-pools](small-pools.md).

## The problem

We want the safety of three runs for the cost of two. Honest faults are the easy part: track records, rechecks and
hunts left one wrong job in 3,827 on 5,000 agents, and none in 4,000 on 40,000 (`docs/trust.md`). Plotters are not. A trusted plotter's lie is accepted if a friend
is drawn to confirm it, and 80 of them can try 80 times. The aim is that they spoil at most 2% of the jobs that they attack.

## The curve

A job gives plotters a number of chances at a quorum of two, and after that needs three votes (`the-draw.md` says what
a chance is). The trouble is that an honest flaky machine that is caught as a first voter looks exactly like a lost
gamble. The full run has about four in a warm job and a dozen in a cold one, and a job that runs out pays a third run.

| Chances | Bound for 80 in 40,000, calculated | Measured at 80 in 4,000 | Runs a shard under that attack |
|---|---|---|---|
| 3 | 0.7% | 6 of 393 | 2.79 |
| **9** | **1.9%** | 20 of 489 | 2.64 |
| 18 | 3.5% | 25 of 488 | 2.58 |
| `strict` | | 27 of 393, with 27 gambles open | 3.22 |
| any two, to whoever asks | | 45 of 50 | 2.00 |
| any three, to whoever asks | | 14 of 50 | 3.00 |
| BOINC's adaptive rule, and `screening` | | 10 of 10 each | 1.11 |

The command is `tidelab sim trust plotter --agents 4000 --share 0.02 --shards 12000 --tactics tail --gamble-limit N`.
These jobs are so short that plotters get about a dozen gambles, so the measured column is below the bound and flat at
the top. In jobs of 20,000 shards the best tactics spoiled 16 of 100 at nine chances, where the bound is 17. At the
real odds they spoiled 7 of 303, where it is 5.7. So the bound is tight, and we chose by it: nine is the most that stays
under 2%. Telling 1.9% from 2% by trial would take some 70,000 jobs. A later trial of 2,976 jobs, after more holes were closed, gave 41: 1.4%.

With nine, the warm full run costs 2.02 to 2.06 runs a shard, and the cold one 2.2 to 3.0, as its luck goes.

## What we tried on paper

- **A secret third run on a share of the blocks.** It cuts risk and adds cost in the same proportion as running out
  of chances does, so it gains nothing.
- **Spending the chances late.** Flaky machines are caught at a falling rate, so a chance buys more of a cold job at
  its end than at its start. We estimate 0.2 runs a shard. But whether a gamble counts then depends on gambles that are
  found out later, and only a pool's first job gains. Not built.

## Holes found in the first rules

- **A free loss.** Only a standing vote counted as a lost gamble. A gambler who saw that no friend had been drawn could
  lie on another block, be caught there first, and lose for nothing. Void votes now count (`testdata/candidates.txt`).
- **Framing.** Once three plotters held a block, each honest dissent was outvoted on the spot. Its author was convicted
  and its vote made void, so dissents never added up. Writing the transcript for an overturn showed five honest workers
  caught in a row. A dissent now always waits for a vote that was drawn after it (`testdata/overturn.txt`).
- **The tail.** See `the-draw.md`. Looks are not bounded at a quorum of three, which is why `strict` comes to about 7 in
  10,000 when attacked in the tail, and not the 1 in 10,000 of a fair draw.
