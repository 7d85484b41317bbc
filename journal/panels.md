# Panels for small jobs

**The problem.** A study is a chain of small jobs on a fleet that is mostly idle. Each block ran twice in a row, and the job waited for the slower confirmer of its longest shard.
A faster choice of confirmers would help colluders, who can claim any speed.

## The two designs

A *panel* runs a block on many fast machines at once, and a quorum of them settles it. The *raced first vote* gives the block to four of the fastest machines, and then draws a panel of confirmers.
The figures are medians in mean shard times, with the worst job in brackets, from `tidelab sim chain field --speed-up 1`. That is 18 jobs of each size on 40,000 machines, and 12 for the race.

| | 10 shards | 100 | 2,000 | Runs begun for a shard |
|---|---|---|---|---|
| Three votes | 2.63 (5.69) | 4.44 (5.55) | 6.71 (18.15) | 3 |
| The race, and then 5 of 22 candidates | 2.10 (5.41) | 3.61 (4.33) | 5.33 (7.85) | 16 |
| A panel: 7 of 48 candidates, with 11 seats | 1.43 (2.67) | 2.55 (3.78) | 4.48 (8.67) | 11 |
| **Panels: 12 of 140 with 28 seats if there is room, or 7 of 48 with 16** | 1.23 (5.79) | 1.84 (4.32) | 4.10 (6.18) | 28, 28 and 16 |
| Target | 1.1 | 1.9 | 3.7 | |

So two of the three targets are missed. The race loses because colluders win it: its confirmers must then be nearly as many as a whole panel, and start a round later.
Its code is in commit 8b22aa5a, which the next one removes. It was timed, and not tested under faults.

On real processes, with 1,100 stand-ins and shards of 1 s, jobs of 10 and 60 shards took a median of 1.0 and 2.0 s, against 3.3 and 5.1 s on 0.7.0. That is one pool each, with seven jobs of a size.
Their exports replayed, as did those of a job with large values and of one whose leader was killed while its panels sat.

These were tried on other seeds, with one rule for all sizes:

| Quorum, candidates, seats | 10 shards | 100 | 2,000 |
|---|---|---|---|
| 7, 48, 16 (five jobs each) | 1.42 | 2.25 | 3.37 |
| 10, 100, 24 | 0.98 | 1.97 | 4.62 |
| 14, 190, 32 | 1.04 | 1.70 | 5.68 |

A larger quorum affords more candidates for each vote, and so faster ones. But a job of 2,000 then fills the fast machines. Hence the two rules.

## Why candidates, and not the fastest fifth

The first plan drew seats from the fastest fifth of the fleet. But a seated office leaves that urn, so the colluders' share grows with each seat. On a fleet of three large offices they would hold all the others.
A fixed number of samples of the whole fleet has one bound whatever its shape, and needs no sorted list. It also makes spare seats, and a preference for idle machines, free of risk.

## The odds

These are exact chances that a block is wrong, for colluders among 40,000 who are all fastest. `TestPanelsAreSaferThanThreeVotes` works them out.
Three votes are given a colluder's first vote only at its plain share, though in [the counts](colluders-recounted.md) a fast one gets far more. So the comparison favours them.

| Colluders | Three votes | 7 of 48 | 12 of 140 | With an office of a fifth: three votes | 7 of 48 | 12 of 140 |
|---|---|---|---|---|---|---|
| 80 | 1.2e-7 | 1.9e-10 | 4.9e-10 | 1.6e-5 | 6.2e-8 | 1.6e-7 |
| 400 | 1.5e-5 | 9.8e-7 | 9.4e-7 | 3.9e-4 | 3.9e-5 | 6.1e-5 |
| 800 | 1.1e-4 | 5.7e-5 | 4.6e-5 | 1.5e-3 | 7.6e-4 | 7.1e-4 |

An office and one accomplice are two owners, and win neither.

**A failed attempt is free,** so a block must have only one. A seat's ticket stays good under any leader, but no later leader draws a panel, and nor does a job that was paused.
That needs nothing in the log but one number in each vote.

**A failed panel is a second way to win.** Among 800 colluders, one has a seat on most panels, and can lie first. If two confirmers could then settle the block, that would be 30 times the risk of three votes.
So such an answer needs four confirmers. The table includes that, as if colluders could make every panel fail. As for three votes, it counts six candidates and one more for each further confirmer, and none for a late one's rescue.

## What a tester found

A second model worked the odds out afresh, and got the table's figures. With 20 colluders among 1,000 machines they are 2.7e-5 and 1.8e-5, against 1.1e-4. It found three faults, which `internal/pool/panels_test.go` now guards.

- **Five seats could fail a job** by saying that they had run out of time. With 400 colluders in 40,000, one wide panel in 70 has five of them. A seat's time-out now counts as work given back, so a shard that nobody can finish takes one more round to fail.
- **A stop drew second panels,** since the shorter job is a new one. It now has none.
- **Each job took its own quarter of the slots,** and jobs that came together all saw an idle fleet. The quarter is now for all jobs.

These are the seconds that a job of 40,000 shards of 1 s took on 1,100 simulated machines, when it came 0.3 s after the small jobs. Each is the worse of two seeds.

| Small jobs | No panels | A quarter for each job | A quarter for all |
|---|---|---|---|
| One of 60 shards of 1 s | 18.0 | 18.1 | the same rule |
| One of 60 shards of 30 s | 19.6 | 24.5 | the same rule |
| Four of those | 22.0 | 40.2 | 28.5 |
| Eight of 10 shards of 30 s | 20.1 | 32.0 | 25.8 |

## What is worse

- Beyond about one colluder in 40 machines, a panel is easier to win than that reference for three votes, and no lost gamble gives them away. So pools of under 1,000 machines have none.
- If a job is paused before any seat has answered, or loses all its seats, its blocks have had one try and then take three votes. The two risks add up.
- A shard takes up to 28 runs of volunteers' power, of which those still running at the quorum are cancelled. Seats do not give way to a job that comes meanwhile, which can lose a quarter of the fleet for one of their shards' time.
- The odds are for one block. Colluders are caught for each gamble that they lose against three votes, but never on a panel. So 800 in 40,000 spoil about one job of 2,000 shards in ten, for as long as they stay.
- A panel of one large class may be all of one maker's processors, where three votes would seek a second.
- Only trusted machines get seats, so a newcomer earns no record from such jobs.
- Sweeps, and jobs with inputs of 32 MB or more, get no panels.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#panels), as of release 0.8.0.

The leader draws 48 machines with equal chances, and up to 16 of different owners get seats. Once seven agree, that counts as three votes. If there is room, it draws 140 for 28 seats, and twelve must agree.

Seats are free slots, and at most a quarter of the fleet's, so a job that comes meanwhile may start with only the rest. A shard has only one panel, even if the leader changes.
If that fails, a seat's vote needs four confirmers. If no seat answers, the shard takes three votes. A seat's time-out does not count towards failing the job.

A panel needs two classes as three votes do, but seeks no second maker.
