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

## The trials behind the manual's figures

[The manual](../docs/trust.md#the-risk) has the risks that follow from these trials. Each runs the pool's own rules against a simulated fleet.
A `sleeper` is honest until some moment, and then always wrong. `flaky` and `same-bug` machines get one shard in 100 wrong. No job in these trials got stuck.

| Trial | Command after `tidelab sim trust` | Wrong jobs |
|---|---|---|
| A class with 20% of the machines is wrong on one shard | `class-bug --agents 500 --shards 2500 --share 0.2 --bad-shards 1` | 0 of 200 |
| A class with 5% is wrong on 30 shards | the same, with `--share 0.05 --bad-shards 30` | 0 of 200 |
| A class with 90% is wrong on one shard | the same, with `--share 0.9 --bad-shards 1` | **100 of 100** |
| 3 to 20 owners and 1 to 200 shards, with one or two wrong owners | `small-pool` | 0 of 3,000 |
| One machine in 500 is `always` wrong, `flaky`, a `sleeper`, or has the `same-bug` | `KIND --agents 1000 --shards 5000` | 0 of 100 in each |
| The same, with classes of 95% and 5% | add `--classes 95,5` | 0 of 100 in each |
| The same, on offices with several slots and eight classes | add `--fleet field` | 0 of 100 in each |
| One machine in 500 has the same bug, on a noisy fleet | `same-bug --agents 1000 --shards 5000 --fleet field --noise 0.002` | 0 of 100 |
| An office with a fifth of the fleet backs one accomplice | `accomplice --fleet offices --agents 4000 --shards 10000 --tactics tail` | 3 of 200, and all were then disputed |
| The same, with the largest jobs' budget | add `--as-if-shards 2000000` | 13 of 200, and all were then disputed |
| The same, at `paired` | add `--policy paired` in its place | 7 of 100 |
| One machine in 500 is wrong in one of those four ways, at `paired` | `KIND --agents 1000 --shards 5000 --policy paired` | 0 of 100 in each |
| A tenth of the machines go wrong alike after a right seal | `turncoat --agents 1000 --shards 5000 --share 0.1 --classes 1,1,1,1,1,1,1,1` | 0 of 40 were disputed |

For [a shared bug](../docs/trust.md#a-shared-bug), say that a share f of the machines, all of one class, are wrong alike on k of a job's blocks. Each such block catches one of them with a chance of 3f. So the risk is k f³ exp(−3kf), which is at most f²/3e. For one machine in 500 that is 4.9 in ten million. A search of a large fleet misses one time in seven, and blocks with two votes catch fewer, which raises it to at most about 8 in ten million. As a check, the formula expects 16.5 wrong jobs in 15,000 of `same-bug --agents 200 --shards 510 --share 0.1`, and 22 were counted.

### Colluders

The simulated colluders share all that they see, have an invitation each and long records, and have eight times an ordinary machine's capacity. Their wins are too rare to count at full size,
so they are counted at ten times their share, with `plotter --agents 4000 --shards 10000 --share 0.02 --seed 1001`. That makes a win by two votes ten times as likely as for 80 in 40,000,
and a win by three a hundred times. The real risk is the two counts, each divided by that, and may be out by half or more.
These counts are of release 0.6.0, which asked for no fourth vote after a confirmed lie. So many colluders would set that rule off far more often than a real conspiracy does, which would understate the risk.

The next column takes the exact odds of their draws in place of the wins by two. It is higher, since these colluders are sometimes busy, or caught on another gamble.
The last is the real risk of a wrong seal that third votes leave undisputed. They found every win by two. It takes no credit for fourth votes.

| Fleet and further flags | Jobs | Won by two | By three | Real risk | If they used their whole budget | Undisputed |
|---|---|---|---|---|---|---|
| one class: `--tactics tail-wave` | 300 | 0 | 22 | 0.07% | 0.07% | 0.07% |
| the same at `paired`, and then sealed: add `--policy paired --seal-later` | 300 | 0 | 16 | 0.05% | 0.05% | 0.05% |
| the same, and never sealed | 100 | 66 | | 10% | | 10% |
| 95% and 5%, and the gamblers claim the large class: `--classes 95,5 --claim 0,1` | 200 | 0 | 7 | 0.04% | 0.04% | 0.04% |
| eight equal classes: `--classes 1,1,1,1,1,1,1,1 --claim 0,1` | 200 | 2 | 5 | 0.13% | 0.21% | 0.03% |
| offices with several slots: `--fleet field --tactics tail` | 200 | 2 | 5 | 0.13% | 0.36% | 0.03% |
| the largest jobs' budget, on eight classes: `--classes 1,1,1,1,1,1,1,1 --shards 20000 --as-if-shards 2000000 --tactics tail-wave` | 300 | 14 | 16 | 0.52% | 1.37% | 0.05% |
| the same, with `--claim 0,1` | 200 | 19 | 15 | 1.03% | 1.24% | 0.08% |
| a vouched vote on every block: `--agents 1000 --shards 2500 --vouched 0.2 --every-block --seed 1` | 100 | 0 | 0 | 0 | 0 | 0 |

The count puts no limit on the candidates for three votes, so those wins must be counted again whenever the dispatcher changes.

### Weaker policies

Wrong jobs of 100, with one liar in 500 (`KIND --agents 5000 --shards 25000 --policy P`):

| Policy | `always` | `sleeper` | `flaky` | `same-bug` |
|---|---|---|---|---|
| `screening` | not run | not run | 42 | 24 |
| `fixed-2`: any two matching votes | 18 | 7 | 0 | 0 |
| `boinc`: adaptive replication | 91 | 50 | 31 | 39 |
