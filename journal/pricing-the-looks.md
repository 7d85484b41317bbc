# Allowances, the price of a look, and large owners

This changes the numbers of [trust-and-risk](trust-and-risk.md) and [the-draw](the-draw.md), whose reasoning still holds.
Since changed: [stakes](stakes.md) lowers the largest allowance, and ends the limit on a look's price.

## The problem

Every job had nine chances, so 80 plotters in 40,000 spoiled 1.6% of the jobs that they attacked. A job of 100,000 shards meets
about one honest fault, so most of those chances served only plotters. On 400,000 agents nine were too few. And once a class
may not confirm itself, a look is no longer a fair one: plotters claim another class than their gambler's, and gain up to twice.

## The allowance

It follows the faults that a job should meet: none up to 500 shards, 2.3 at 100,000, and 9.5 at 2 million. The old nine looks were worth 9.6 fair
ones, since small machines were already drawn less, so the largest job is no riskier than before. Beyond that it grows only with the fleet, which keeps
the risk from a given number of plotters the same. Only the leader knows the fleet, so the job's first vote carries the allowance.

## Paying for unequal chances

| Option | Verdict |
|---|---|
| Fewer chances for all, to cover the worst fleet | The worst is two classes of nearly half each, in offices. Every fleet would pay three times over. |
| Count every sample as a look, even one that is thrown away | The bound is exact, but with two chances and eight classes, bad luck alone would give several blocks in a hundred a third vote. |
| **Price a look at the samples that it takes on average** | Chosen. It has the same bound, and no luck. |

The price comes from a survey of up to 1,024 of the job's agents. A test draws with a dispatcher that takes any plotter it
sees, and finds that they win just what the looks cost, with one, two, three or eight classes.

Two limits are deliberate. A look never costs more than the job's whole allowance, or a lopsided fleet would take three votes everywhere.
And with four owners or fewer, a look has the fair price and overloaded agents are passed over for nothing. Such a pool withstands one wrong owner and no
more, whoever is drawn. We did not make overloaded agents free elsewhere: plotters are never overloaded, so their odds would have no bound.

## The large owner

We expected the office's 8,000 identities to be the danger. They are not: the allowance bounds its gambles, and its one
accomplice is hardly ever drawn. The danger is the other way round. The accomplice gambles once, and the office is a fifth of the draw.

| An office with 20% of 4,000 agents, and one accomplice | Before | With the office drawn less |
|---|---|---|
| The accomplice gambles at once (`--tactics fast`) | 21 of 150 | 16 of 512 |
| The office gambles | | 0 of 300 |

The draw keeps 80% of its weight, which leaves the office a fifteenth. Half of all runs are confirmations, so a lower limit would have the
small owners do nothing else, and would raise the price of every look. Asking a third vote whenever an office confirms would cost 0.8 runs a shard on that fleet.

## What failed

A new pool's first job meets a dozen faults, and runs out of chances about half-way. Faults grow rarer as faulty machines are caught, so we tried
to spend the chances later, by asking for a longer streak. The early third votes cost as much as the late ones saved.

| Streak for trust | Cold stretch of `offices`, for each seed |
|---|---|
| **10** | 2.61, 2.67, 2.90 |
| 30 | 2.75, 2.93 |
| 50 | 2.85, 3.01 |

## Looks at a quorum of three

These are not limited by the rules, and the dispatcher takes up to 16. On paper that could give 80 plotters 1.3%, and we meant to bound it.
Measured at `strict` with ten times their share, where this risk is a hundred times as large, the best tactics won 45 of 1,024 jobs, and 13 of 512 on `field`. That is
0.04% at the real odds, because most draws stop at the first agent who is soon enough. So there is no rule, and the trial must be repeated when the dispatcher changes.

## The losers' code

Commit 3b59861 gives every job nine chances, and draws a large office by its size. The other two ways to pay, and the longer streaks, were never committed.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#the-risk-budget), as of release 0.8.0.

A job that is [stopped early](../docs/jobs.md#stopping-early) gets the budget of its new size.

The leader only limits its choice. A block that needs three votes from the start has six candidates. One that could have had a pair has 16, and on a fleet of offices one block in seven has over six, mostly near its job's end.
Beyond those limits it draws one at a time, when a voter is late or has stopped. The count begins again under a new leader, and when a settled block is opened again.

These refinements keep the bound on wins by two votes true:

- **Uneven draws cost more.** Small machines, paused ones, and those of large owners or of the first voter's class are drawn less or not at all. A colluder
  can avoid being any of those, so each candidate counts for more: about 1.1 on a fleet of like machines, and 2 to 3 on a fleet of offices.
- **Large owners are drawn less.** An office with a fifth of the fleet confirms another office one time in 15, and an owner of fewer than eight machines one time in 35.
- **A new leader** does not know how many candidates the open blocks have had, so whoever it draws for them is one of three voters. The same holds after a pause or a stop.
- **While catches are frequent**, as in a new pool, the budget is kept for workers with long records. The others' blocks take three votes.
