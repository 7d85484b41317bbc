# An early look

Since changed: [stretch-near-its-floor](stretch-near-its-floor.md) has those blocks go ahead sooner, and buy third votes later.

## The problem

Provisional outputs cover a job's first shards, as far as all are done. They must be such a prefix, since the shards that finish first are the small floods.
At half of a `field` job's wait, a third of its shards were accepted, and the prefix was under 1%. Nobody could look early, or stop early.

A fifth of the job is 400,000 blocks. The longest costs eight times the mean, and must run twice within twelve shard times, on a busy fleet that pauses and drifts.
So no order of work is enough. Those blocks need what a job's last ones get.

## The design (e1c724b)

When a job's first 21% is cut, those blocks get a deadline of 0.3 times what is then left of the job. The ordinary patrol and rescue do the rest, five times as often.
For their last four shard times the blocks go ahead of other leases, and may buy third votes.
It applies only to a job that runs alone and has over 30 s left, and ends if the leader stays short of CPU.

## The options

`field` on 4,000 honest agents, six or eight jobs each. The share is the mean prefix at half of the wait. The cost is in stretch, up to 99% of the job, which is far steadier than its end.

| | Share | Cost |
|---|---|---|
| No rule | 0.00 | |
| A deadline for every early block, which rises with its place in the job | 0.03 | |
| and patrols three times as often | 0.07 | |
| and third votes | 0.13 | |
| **One deadline for the first fifth, at 0.38 of the job's forecast time** | **0.18 to 0.21** | **0.04** |
| The same at 0.45 | 0.13 to 0.19 | 0.03 |
| Half of the time that is left to a later deadline, again and again | 0.07 | 0.03 |
| Copying only to an agent that is 40% sooner | 0.19 | 0.04 |

The cost is that of copies which are cancelled. It does not show in the runs a shard. On `offices` it is under 0.01.

## Wrong guesses

- **That a smooth curve would be as good as one step.** It spreads the haste over twice as many blocks, so that none really goes first.
- **That the stragglers were long shards.** Most were short ones. An agent runs its longest first near a job's end, and on `field` that begins after a quarter of the job.
- **That a deadline of 16 shard times for all blocks would steady the prefix when costs rise.** It did not. Half of the blocks were cut from the dearest region, and those were 97% of the work. Now a third are (8fc0b5a), which costs that job 0.05.

## On a real pool

With the full `field` fleet on 17 machines, two warm jobs had their fifth after 128 and 124 s, of 262 and 256. In the job before them the prefix never passed twelve shards, as if the rule were off.
The rule then ended for good once the leader had been full for a single tick, so that is the likely cause. It now takes three seconds of that. This was not run again on real machines.
In the simulator, 27 of 30 warm jobs on 10,000 agents had their fifth in time, but only 5 of 10 third jobs on 40,000. A larger job has more blocks that can be late, and more catches.

## Catches were not the cause

A catch reopens blocks among the first shards too, and each set the prefix back. Provisional outputs now keep a block that has had a quorum, as they always did once its page was folded.
We expected that to mend most of the misses. It mended none of the warm ones: on 8,000 agents the same jobs had the same shares. It did give two of six cold jobs their fifth.

So we printed the open early blocks at half-time, in nine jobs. Three had one each. All three were confirmations of shards that cost four to six times the mean, and two had met a pause.

| 2,000 agents with the full job's longest shards, 24 jobs each | Jobs with their fifth | Stretch |
|---|---|---|
| **As it is** | 19 | 2.48 |
| Long early first votes are copied to the best of 200, and long early runs get a spare | 21 | 2.50 |
| and the deadline is a fifth shorter | 21 | 2.51 |

That is within chance, so neither was kept. The longest of 400,000 shards needs most of half the wait for its two runs, and one pause is then too much.

## The losers' code

The rule's three parts (one deadline, more patrols and third votes) were not timed apart in the form that won. The losing rows were trials that were never committed. The rule that ended for good after one full tick is in e1c724b, until 7b125ef, and so is the cut of half the blocks from the dearest region, until 8fc0b5a.
