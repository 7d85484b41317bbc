# The tail

Since changed: the dispatcher's policy was written again, as [the-real-fleet](the-real-fleet.md) tells.

## The problem

A warm job needs 2.02 runs a shard, so all stretch above that is idle time, and nearly all of it comes at the end. The
job's ideal time is 44 shard times, so each shard time of waiting adds 0.023. The first version of the dispatcher
had a warm stretch of 2.34 in the simulator, and 1.49 at screening. Listing the last open blocks, one shard time
after another, showed why. It was not what we had expected, which was long shards on slow machines.

## What it was

All figures are means of ten seeds of the quick run.

| Change | Warm | Worst | Screening |
|---|---|---|---|
| first version | 2.335 | 2.55 | 1.485 |
| sweeps also visit agents whose connection has just closed, and a recheck of an old job no longer makes all leases urgent | 2.305 | 2.65 | 1.309 |
| an agent whose lease was taken for lateness counts as slow until it answers | 2.155 | 2.23 | 1.255 |
| tighter deadlines; at screening slow agents keep taking first votes for longer (21 seeds) | 2.124 | 2.16 | 1.203 |

The large gain was the third. A machine that has gone without a word loses its leases, and from then on looks idle.
Draws in the tail prefer idle agents, so the most pressing work went to exactly those who would never do it.

## Rival designs

The design: blocks shrink as the end nears. The last first votes get a head start over confirmations, so that the job
ends on work whose cost is known, longest first. Sweeps move a queued lease that would end too late, and copy a running one.

| Head start, in shard times (`--head-start`) | Warm | 99% to sealed |
|---|---|---|
| 0 | 2.149 | 0.90 s |
| **5** | **2.124** | 0.48 s |
| 10 | 2.151 | 0.65 s |

A long head start queues many confirmations by equal chances, and fast agents then run dry first.

| A lease must end by (8 seeds, no liars) | Warm |
|---|---|
| the horizon, and half a shard time | 2.151 |
| the horizon | 2.124 |
| **half a shard time before it** | **2.119** |
| a whole one before it | 2.107 |

The last is a little faster, but a tighter deadline means more looks in each draw, and looks use up a job's chances.

The plainest rival does as well on speed alone. It gives single shards to whoever asks next, cancels spare copies, and
copies late units past 85%, as BOINC does. With two runs a shard its stretch is 2.135, and with BOINC's adaptive rule
1.196 (`--policy fixed-2`, `--policy boinc`). It is treated generously, with no polling and no deadline to wait for.
But the next to ask may be the liar's friend, it sends 1.8 times the messages, and under the adaptive rule two of its
three warm jobs were wrong. All of the above is the price of matching it with a draw that cannot be gamed.

## What is left

Of 2.124, runs are 2.018, and stalls and a busy machine's delays about 0.02. The rest is some four shard times: the
start, sealing, the last machine to vanish, and slow agents who cannot finish anything in time. A liar caught in the
last moments costs about 0.1, because its large blocks from mid-job must be run again.

## The screening tail

The first real run at `screening` on 40,000 agents took 1.31, with 19 s from 99% to the end. A screened block has one vote, so nobody
knows that a shard is long until it is overdue. Its copy was then drawn as if for a shard of the mean cost, and went to any idle
agent: speeds of 0.9 to 1.6, for shards of five to nine times the mean.

| Full run at `screening`, simulated | Stretch, with liars | With none |
|---|---|---|
| Before | 1.27, 1.24, 1.30, 1.26, 1.27, 1.31 | |
| **Draw the copy for the work that its original has already done, with four times the tries** | 1.26, 1.23, 1.24, 1.26, 1.27, 1.26 | 1.236 |
| And expect a run of unknown cost to need half its time again | 1.25, 1.22, 1.27, 1.25, 1.25, 1.25 | 1.231 |
| And copy after 1.5 times the mean, not 2.5 | | 1.228 |
| And keep slow agents from first votes sooner | | 1.255 |

The last column is a mean of five seeds. The third and fourth rows gain too little for their extra rules. Seeds with liars also gave 1.38 to 1.45,
under several of these: a hunt found a shared bug in the last seconds, and its machines' blocks were run again. The real run fell to 1.25.

A new pool's first screening job cannot reach 1.3. Each agent must first have ten blocks confirmed at three votes, which with the spot
checks is 1.2 runs a shard at the very least, and the tail adds 0.17.

## Too few times for a mean

A fault run once showed a last shard that waited 36 s after an outage. A job with under eight timed shards has no mean cost, and a lease of
unknown cost was overdue only after 30 s. Usually the leader's own rough times fill that gap, but a new leader has none. Such a lease is
now overdue after 16 times whatever the job has shown.

An independent check then saw such stalls in 16 of 273 watches of a healed pool, and two more forms. A job of one shard has no times at all: it is now
copied after 2 s, while a job of eight or more blocks still waits 30 s, since that many silences mean long shards. And a lease of unknown cost
was expected to need no time, so *other* jobs' leases stayed queued behind it, and draws took its agent for idle. It is now expected to need as long again as it has run.

The check, run again, still saw 11 such stalls, nearly all on a busy pool. A copy of unknown cost went only to an idle agent, and on a busy pool the only idle
agents are those that have gone. The simulator then showed it too, with 1,000 tiny jobs on 80 busy agents: 14 took over 15 s, and one 88 s. A job with under eight open blocks
may now copy to busy agents, doubles its patience until that is 30 s, and ranks agents by speed. None then took 15 s. Keeping doubted agents from
such jobs' first leases was also tried: over 40 seeds it moved small jobs' p99 from 9.76 to 9.79 shard times, and was dropped.
