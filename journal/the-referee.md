# Trust apart from scheduling

## The problem

The dispatcher said that one file held its part in the trust rules, and that the rest was free to change. Nine faults were planted to test that. Eight were in the dispatcher, seven of those outside that file,
and the short tests passed with all nine. Each place that made a lease had to remember the group, and each had to count its candidate.

## The design

Package `trust` makes the only thing that a ticket can be issued for, a grant. The ticket holds the log index of the draw and what the block had spent, and the vote gets both from there.
So the scheduler's lease no longer holds anything that the ledger believes.

The hard part was the scheduler's own exclusions: an agent that rests, has given the block back, or is of the wrong owner for a lopsided pool. They were free, and any of them could hide a preference.

| Option | Verdict |
|---|---|
| Move them all into `trust` | It would then know of rests, shares and leases, and be half of the dispatcher. |
| Leave them free | The scheduler can get round the draw with one line. |
| **Charge for a vetoed candidate as for any other** | Chosen. Among four owners or fewer no choice helps a colluder, so there a veto is free. |

The search that follows an empty draw used to pass over up to 64 agents for the price of one. It now pays for each.

Two things still come from the scheduler: each machine's expected speed, which sets its weight and is therefore in the price, and the machines that it expects an answer from, whose owners are left out.
Weights from the ledger's speeds gave the same stretch on `field` (2.54 against 2.55, warm, over 20 seeds of 500 agents). But three tests of the scheduler then failed, perhaps because a machine that had fallen silent kept its full weight.

Each planted fault now has a test that catches it alone, and `TestPlantedFaultsAreCaught` plants them all again.

## What a leader takes with it

**Candidates.** A new leader counted an open block's candidates from zero.

| Option | Verdict |
|---|---|
| Derive each draw from the pool's secret, so that a new leader meets the same machines | It needs a list that both leaders share. The ledger's is mostly of workers who have left. |
| Log each block's second and later candidates | Exact only if a lease waits for that entry, or its vote is checked against it. More work for every late block, to save runs after a rare event. |
| **Take such a block to have spent everything** | Chosen. It takes three votes, unless a ticket shows that its confirmer was found in time. |

The price is that a catch on one of those blocks costs the job its whole stake. With the leader killed in each warm job, the mean stretch over 8 seeds
went from 2.54 to 2.58 on `field` with 500 agents, and from 2.21 to 2.28 on `quick` with 400.

**Hunts.** We first meant to log their beginnings and ends. But the ledger already has every catch, so a new leader simply hunts for them all again. That alone did not catch the twin in
`hunt-outlives-leader.txt`: the hunts' saved budget had gone with the leader too. A new leader now starts with what one leader would have saved since the pool began.

## Makers

A class with nine tenths of the fleet confirms itself on about 77% of the shards. Makers are treated as classes are, one level down: a maker without most of the fleet does not confirm itself, and the draw pays for
leaving it out. It is a preference of the draw and no rule of the count, so it can never stop a job.

| Makers in that class | Shards on one maker, with a budget of 7.5 | With 2.3 |
|---|---|---|
| 65% and 35% | 26% | 36% |
| level | 0.1% | 32% |

These are from three jobs of 20,000 shards on 1,000 machines of `field`. A small budget often cannot pay for one such candidate, and a third vote for the sake of a maker did not seem worth half as many runs again.

## Novices still do not confirm

Letting a novice be the second of two voters leaves the bound on colluders as it is, since the bound assumes that they are all trusted.

| Mean stretch | As it is | If novices may confirm |
|---|---|---|
| `field`, 500 agents, 16 seeds: warm | 2.53 | 2.53 |
| the same, cold | 2.82 | 2.72 |
| `quick`, 300 agents, 16 seeds: warm | 2.14 | 2.14 |
| the same, cold | 2.28 | 2.33 |
| `field` with 8,000 shards of two hours, 8 seeds: warm | 4.41 | 4.32 |

That is no gain on the main runs. And a machine that enrolled a second ago could back a lie, so an owner's debt would no longer cost its backers anything. Stored votes would also need the old rule for ever. We left it.
The change is to drop `v.Trusted` from `weigh` in package `quorum`.

## The trials, counted again

The seven trials of colluders at ten times their share were run on 500 jobs each, with the same seeds for release 0.3.0 and for these rules.

| | Won by two | By three | The odds of a win by two, and the wins by three, at their real share |
|---|---|---|---|
| 0.3.0 | 78 | 168 | 0.23, 0.37, 0.42, 0.45, 0.45, 0.47 and 1.52% |
| now | 77 | 137 | 0.22, 0.36, 0.40, 0.46, 0.42, 0.47 and 1.42% |

Single rows of wins by two moved far more than that, both ways: from 3 to 10 on one class, and from 18 to 5 on `field`. The odds did not, so we take that for the luck of the count and of how often the colluders were busy.
The accomplice won 6 of 400, and 8 before. The rivals' policies were not counted again, since their rules have not changed.

## The losers' code

The dispatcher that held the trust rules, and counted candidates afresh, is in 9ee8d5f. The package, the charge for a veto, the new leader's rule and makers all came in 4abe1f0, and only the new leader's rule was timed by itself. Hunts that outlive a leader are 4204618. The weights from the ledger's speeds, and novices who confirm, were never committed.
