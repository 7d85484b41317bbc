# What each scheduling rule is worth

## The problem

The dispatcher had grown to 5,242 lines. Each rule had gained something on the day that it was added, but nobody knew what it gained beside all the later ones.
Earlier trials had found five that gain 0.05 or less, and we expected to delete half of the scheduler.

## The measurement

We put a switch on each of 49 rules of release 0.3.0 (9ee8d5f), and turned off one at a time. The switches were not committed, and every deleted rule is in that release. The losing trials for the tail were not committed either.
Each ran on 15 kinds of simulated fleet and job, of 500 to 4,000 honest agents: 4,160 simulations, and 20 core-hours.
`field` and `offices` had the full job's risk budget. Rules that keep a job from sticking were not tried, since tests show what they are for.

The table has the stretch that is added when a rule is off. `field` is the mean of 20 jobs on 4,000 agents, with a standard error of 0.02, and `offices` of 10, with 0.005.
A busy pool's figure is the offered time for each shard, and a small job's is its p99 on that pool in shard times. Those two are of four seeds, and good to only 0.05 and 0.4.
Pareto costs are left out, as their jobs differed by 0.26.

| Rule | `field` | `offices` | Its best run | A small job | Verdict |
|---|---|---|---|---|---|
| The head start | +0.18 | 0 | +0.21, cold |  | kept |
| Buy third votes once slots idle | +0.19 | +0.02 | +0.21, cold | +0.7 | kept |
| Draw a third voter as soon as one is certain to be needed | +0.09 | +0.01 | +0.10, cold |  | kept |
| Learn how long pauses last | +0.02 | +0.13 | +0.40, rising costs |  | kept |
| Expect what is overdue to take much longer | +0.02 | 0 | +4.43, `quick` |  | kept |
| Settle for a late agent, to save a third vote | +0.01 | +0.03 | +0.20, slow leader |  | kept |
| Scouts, and the dearest region first | +0.01 | 0 | +0.57, rising costs |  | kept |
| Crews for large inputs | 0 | 0 | +1.96, `terrain` |  | kept |
| Hold first votes back for their confirmers | 0 | 0 | +3.25, three owners |  | kept |
| A dominant owner confirms | 0 | 0 | +0.35, three owners |  | kept |
| Follow drifting speeds | +0.05 | +0.01 | +0.10, cold |  | kept |
| Learn speeds from first votes too | +0.01 | +0.02 | +0.07, rising costs |  | kept |
| Leave out what all answers have in common | +0.02 | +0.01 | +0.03, rising costs |  | kept |
| Search harder for a first vote's copy | +0.05 | 0 |  |  | kept |
| Long blocks go ahead | +0.04 | 0 | +0.05, cold |  | kept |
| An agent runs its longest first | +0.03 | +0.02 | +0.05, cold |  | kept |
| Allow for a block's longest shard | 0 | 0 | +0.08, slow leader |  | kept |
| Smaller blocks for slow agents | 0 | +0.01 | +0.06, rising costs |  | kept |
| More patience for an unknown cost | +0.01 | +0.01 | +0.10, busy pool |  | kept |
| Slower first voters at screening | 0 | 0 | +0.05, screening |  | kept |
| A job near its end goes ahead of others | 0 | 0 | +0.07, busy pool | +4.6 | kept |
| Such a job gets fast agents | 0 | 0 |  | +4.1 | kept |
| Slow agents cast no late first votes | −0.03 | +0.01 | +0.11, busy pool | +4.5 | kept |
| Allow for the share of its capacity that a job gets | −0.03 | 0 | +0.11, busy pool | +1.0 | kept |
| A lease has as long as a fast agent would take | +0.01 | 0 |  | +0.8 | kept |
| A long run suggests a long shard | +0.01 | 0 | +0.03, slow leader |  | kept |
| Patience doubles with each late run | +0.03 | 0 |  |  | kept |
| The longest shards may buy third votes | +0.03 | +0.01 |  |  | kept |
| Take an overdue agent to be slow | +0.02 | +0.01 |  |  | kept |
| Ask the census before a draw | +0.01 | 0 |  |  | kept |
| Try again those that a draw passed over | −0.02 | 0 |  |  | kept: risk |
| Few fresh candidates after 16 | −0.03 | −0.01 |  |  | kept: risk |
| The census knows stalled agents | 0 | 0 |  |  | kept: a late fleet |
| A shortcut for agents with much time | 0 | 0 |  |  | kept: CPU |
| More leases in hand, if they are short | +0.01 | 0 |  | +0.7 | kept: short shards |
| Adapt the number of downloads | 0 | 0 |  |  | kept: large fleets |
| A spare copy near the end | +0.01 | +0.01 |  |  | put back |
| Send urgent leases to full agents | +0.02 | 0 |  |  | put back |
| A first vote has half of the deadline | −0.01 | 0 | +0.05, slow leader |  | put back |
| A deadline of at least half a shard time | 0 | 0 |  |  | put back |
| The fewer shards are left, the faster their agents | 0 | 0 | +0.04, busy pool |  | **deleted** |
| Feed the fastest idle agents first | +0.01 | +0.01 |  |  | **deleted** |
| No first votes for agents with a long wait | −0.02 | 0 | +0.03, rising costs |  | **deleted** |
| A short deadline on an idle fleet | 0 | 0 |  |  | **deleted** |
| An old job may wait longer beside others | 0 | 0 |  |  | **deleted** |
| Urgent leases delay the blocks that they cut into | 0 | 0 | +0.03, rising costs |  | **deleted** |
| Urgent leases wait for a shard, not a block | 0 | 0 |  |  | **deleted** |
| Doubt a very short first run | −0.01 | 0 |  |  | **deleted** |
| Pass over novices in a draw | −0.02 | +0.01 |  | +0.7 | **deleted** |

## Small gains add up

Thirteen rules went at first (6f4d986, 2ee8eb5, 34cd02a). On 4,000 agents that seemed to cost 0.025. On 12,000 it cost 0.09, and a new pool's warm jobs on 10,000 went from 2.41 to 2.56, with [the early look](an-early-look.md).
A larger job has more very long shards, and it ends with its unluckiest block. Each of these rules saves one kind of bad luck, which a small job seldom meets.

| `field` on 12,000 agents, 26 jobs each, to within 0.025 | Stretch |
|---|---|
| All rules | 2.38 |
| Without the thirteen | 2.47 |
| and with the spare copy back | 2.43 |
| or with a first vote's half of the deadline back | 2.42 |
| or with any one of four others back | 2.44 to 2.46 |
| With the spare copy and urgent leases to full agents back | 2.41 |
| **With those, the half deadline and the shortest deadline back** (e1c724b) | **2.37** |

So nine rules stay deleted. The same would happen to the next weakest: on top of the first deletions, seven more cost another 0.08 to 0.10.

## Rules that buy safety

Two rules made `field` *faster* when they were off. Without them a block's draws consider fresh agents without end. No rule bounds that at a quorum of three,
where colluders win if two of them are among a block's candidates. So we also counted the pairs of candidates for each shard.

| Off | Pairs of candidates |
|---|---|
| Trying again those that a draw passed over, and the limit of 16 | 2.4 times as many on `field` |
| Slow agents cast no late first votes | 1.6 times, in a job of two shards a slot |
| A deadline of at least half a shard time | 1.3 times, in such jobs and smaller ones |

All three stay. Whoever tunes the scheduler by stretch alone will be tempted to take them out.

## What we tried for the tail

These ran on 2,000 agents with as many very long shards as the full job has, 32 jobs each, to within 0.025.

| Change | Stretch |
|---|---|
| **Once all is cut, a long first vote is copied to the best of 200 agents** (a9c1a13) | **−0.06** |
| and is overdue sooner | nothing more |
| Long blocks are confirmed by the best of 16, or get a spare from a slower agent | nothing, or worse |
| Up to four spare confirmers for the longest blocks; or two, and no growing patience | −0.025, which did not pay for a rule |

The last blocks of a job are now confirmations of shards that cost five to eight times the mean. Their confirmers were fast when they were drawn, and then drifted or paused.
More candidates would mend that, but each is a chance for colluders.

## At full size

With the early look, and beside this release's other changes, `field` took 2.59 over ten simulated seeds, where 0.3.0 took 2.60 and 2.53 over five each. On 10,000 agents and the same ten seeds it took 2.53 against 2.47.
On 17 machines three warm jobs took 2.51, 2.66 and 2.60, where 0.3.0 took 2.7 to 2.9. Pareto costs of index 3 took 2.43 against 2.36. `offices` took 2.29 against 2.24, and 2.36 against 2.27 with frequent pauses,
but those new figures are of third jobs alone, which meet more liars. So the early look and the deletions together cost about 0.05.

## Wrong guesses

- **That half of the scheduler would go.** The nine rules were about 60 lines. Most of the package is bookkeeping, and rules against agents that hold work up.
- **That a rule which gains under 0.03 can be deleted.** See above. Measure a deletion on the largest fleet that you can afford, and with all the earlier ones.
- **That the head start and longest-first order gain little.** The head start is worth 0.18.
- **That deadlines in place of patrols would save much.** In a profile of 20,000 agents, 6.2 of the patrols' 7.4 s went to draws for late leases, which deadlines would need too.

## Simpler designs in place of fewer rules

Since rules could not go, we looked for structures that do the work of several. Where a row says "the same", the transcripts did not change.

| Change | Lines | Stretch | Besides |
|---|---|---|---|
| Uncut shards in a B-tree, not a list for each page with a cursor for each region. One sweep ends a large job's leases. No list of agents that are away. (1a693d2) | about −110 | the same | The lists were 70% of a new leader's time for its agents' reports. |
| A fault search without stages, one load at a time for each agent, and a rest in place of a shun (943a14a) | about −80 | the same | |
| **One forecast of an agent's queue, from a summary that is kept as its leases change**, in place of three (1e1186b) | about −40 | `field` 2.39 against 2.41, `offices` 2.16 against 2.17, `brisk` 4.74 against 4.66 | Draws read no lease. The simulator took 13% less CPU on `field`. |
| Rechecks wait in the same lines as new jobs (8ebb6e6) | −43 | the same | |

Those stretches are of 24, 12 and 8 jobs on 2,000 to 4,000 agents, and differ by no more than chance. The pairs of candidates, which are the risk at a quorum of three, did not move either.
The summary's first form went by the cost that was known when each lease was sent. A job's first leases then never seemed overdue, and a fleet that was late as a whole was searched at over three times the rate that its test allows.

Afterwards, third jobs of `field` at full size took 2.62 at the median of four seeds, and first jobs 3.22. We also ran release 0.3.0 like for like, on 4,000 agents and the third to fifth jobs of five seeds.
`offices` took 2.30 against its 2.29, and 2.36 against 2.34 with frequent pauses. So most of the loss that "At full size" reports for those two probably came from comparing unlike jobs.

Mended faults and a clearer tick took about half of those lines back. **The dispatcher did not halve, and we no longer think that it can** without giving up a promise.
Its size comes from one decision: a confirmer is drawn at once and at random, and waits in that agent's line. Forecasts, rescues and the head start all mend what that does to a job's end.
If idle agents took confirmations from one queue, they would all go, but a fast colluder would then be offered more of them by asking more often.
