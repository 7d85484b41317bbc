# The finer rules of trust

[The manual](../docs/trust.md) says what an analyst or an operator needs to know. Many fixes have each added a case to the rules, and with all of those the page could not be followed. So they are collected here, as they stand in 0.6.0, for whoever changes `pool/quorum`, `pool/trust` or `pool/ledger`.

## Owners and invitations

- Owners' names are compared without regard to case or spacing.
- Whoever holds an `--owner-each` invitation may be all of its owners. So an answer that only its machines have given is confirmed from outside it, if anyone else can be asked and it has at most a quarter of the draws.
- Two such invitations are not asked for all the votes of a quorum of three, or of the larger one that a dissent calls for. They can still give a quorum of two. They can also [win](bugs/two-invitations-win-a-quarrel.md#what-is-left) if a vote on their block becomes void, or if they keep work that an earlier leader gave them or that they were given twice.
- Each catch that [an owner cannot pay for](owners-accounts.md) adds 10 blocks to what its workers need to regain trust.

## Catches, alarms and searches

- A catch is lifted if its block is later overturned.
- [An alarm](alarms.md) asks for four votes even on settled blocks. It waits until the job is to be sealed, and a group of up to eight owners is spared as such a pool is.
- A job that is stopped short of the shards of [a fault search](hunts.md) cannot search them, and takes three votes on every block instead.
- At [`paired`](paired.md), an outvoted answer is dealt with as at `standard`, but there is no risk budget. To seal the job, each block that rests on a pair gets one more vote, from a machine that is drawn after the request.
- Of the five owners whose time-outs fail a shard, one must be fast. If some have voted and the block needs the others, those try again after growing pauses. After three tries it may be closed without them, and after five the job fails.

## Classes

- A class with up to half of the fleet's capacity never gives all of a block's votes, unless the other classes have only one or two owners and all dissent.
- A job [takes pairs](pairs-only-where-they-pay.md) only where at least half of its blocks could have one. That is where the figure of 70% comes from, and it keeps two large owners from outrunning the rest.

## The risk budget

These keep [the bound](stakes.md) of f times the budget true.

- Small machines, paused ones, and those of large owners or of the first voter's class are drawn less or not at all. A colluder can avoid being any of those, so each candidate counts for more than one: about 1.1 on a fleet of like machines, and 2 to 3 on a fleet of offices.
- An office with a fifth of the fleet confirms another office one time in 15, and an owner of fewer than eight machines one time in 35.
- A new leader does not know how many candidates the open blocks have had, so whoever it draws for them is one of three voters. The same holds after a pause or a stop.
- While catches are frequent, as in a new pool, the budget is kept for workers with long records. The others' blocks take three votes.
- A job that is stopped early gets the budget of its new size.
- The two confirmers of a block of three votes are chosen among six candidates. More are drawn one at a time, when a voter has stopped or has had twice the usual time. Until then, a late block can go only to another of its candidates.
- In a pool of several cells, each of a block's two confirmers comes from a cell that is picked in secret, and independently of the other.

## [A noisy fleet](noisy-fleets.md)

- In a pool of three or four machines, two wrong workers make the fleet noisy.
- Blocks that were settled before need three votes too, unless one of their two is vouched for.
- A lone wrong answer is a *slip*. A worker is still caught if another gave the same wrong answer. Frequent slips catch it only in a pool of five or more.
- A slip on a first vote may have been a gamble. So that worker's open first votes in the job, and those of its next 500 shards, need a fourth vote.

## [Small pools](small-pools.md)

- A machine is not waited for once it has held a block for 16 times as long as that should take, and ten minutes more.
- If no answer can win among three or four owners, they run the block again, up to three times. Each may then take back its own vote, which counts until it does. After that the job fails.
- The three days for which an absent owner counts start again under a new leader. Only a machine's own key can say that it has left, and it counts again if it connects.
- Two owners can go on alone, and add and retire machines, once each has had a trusted machine beside a third owner.

## [Vouched machines](vouched-machines.md)

- An answer needs most of a block's vouched votes. While all its votes are of one class, it needs a second other owner only if one can be asked.
- Once a job is sealed, a vouched machine's word alone catches nobody.
- Volunteers cannot dispute a vouched job while its vouched vote stands. If that is void, the recheck waits for another vouched machine, even one that is paused or has been away for up to three days. If none is left, volunteers can dispute the seal, but not end the recheck.

## After sealing

- [A third vote](third-votes.md) runs only on a machine that has had no other work for a second, and waits while the leader is busy. It stays in the job's group, and goes on after a change of leader. Until one differs, it puts no job in doubt. The checker is drawn from busy and idle machines alike, since colluders can always seem idle.
- A recheck needs an ordinary quorum, however small the pool. A job that rests on one that is waiting for a third owner may be sealed meanwhile, once all who are present have voted. It shares the doubt, and any dispute.
- A job that waits for a recheck lends it its own share of the fleet, and its own `timeout` if that is longer. If nobody can finish the shard even so, that job fails at its shard 0 and keeps its work. The sealed job stays in doubt, and the pool goes on trying. A sealed job's own `timeout` counts even if it is over 30 days.
- The ledger keeps the votes of the newest sealed jobs, up to 3 million blocks, or twice that for jobs that are being rechecked or built on. Jobs that can be resumed keep theirs within the limit for screened ones.
- Of an older job it keeps [an archive](bugs/some-seals-are-not-checked.md): who backed each block, and the start of its hash. After a catch or a ban, that worker's archived blocks get a whole new quorum, in which two trusted voters cannot uphold the sealed answer. Their old votes settle nothing, but a vouched one still keeps volunteers from disputing a vouched job. Up to 3 million such blocks are rechecked at a time, and `doctor` counts the jobs that wait behind them.

## [Trials of engines](second-engine.md)

A trial begins when an answer is contradicted on an engine that none of its voters ran, by the sample or by an ordinary vote.

1. Newly drawn owners run the block on the dissenter's engine. If two give the leading answer, the dissenter is caught.
2. If two give another answer, the leading answer's engine is asked in the same way. If it sides with the dissenter, those who gave the leading answer are caught.
3. If the engines seem to differ, more owners are drawn for both, until one answer leads by 12 owners on each, or nobody is left. In a small pool, owners who have voted take part too.
4. If they still differ, a whole new quorum runs the block on the interpreter.

The runs of a trial are no votes, and never count as another class of machine. They can take votes away, but only an ordinary quorum settles a block or disputes a seal. So colluders who win a trial decide no result. If they get a fifth of the draws, they have a sound engine blamed in under one trial of a million (calculated).
