# Hunts

## The problem

Two machines with the same bug confirm each other honestly. Catching one says nothing of who else has it. Each such
machine that is caught as a first voter also uses up one of its job's chances, and so brings a third run nearer.

## The design

1. The liar and two others run the parts of the block. If the liar does not repeat its lie, the fault was a passing
   one that no other machine can share, and the hunt ends. That is most hunts, and it costs three runs of one block.
2. The smallest range that shows the lie goes to a sample of the fleet, and to all if one of them repeats it.
3. Whoever repeats it is leased the whole block, and the ledger weighs that answer as any dissent.

So a hunt lives in the leader's memory and convicts nobody. A wrong hunt can only waste time.

## What we got wrong

**One in 40 is the wrong measure.** What finds a bug is the size of the sample, not its share. Among 2,000 agents one
in 40 is 50 machines, which find a bug that one in 500 has one time in ten. The sample is now at least 1,000. In the
full run 20 machines share the bug, and 1,000 probes find another only 38% of the time, so a long job spends up to an
eighth of its hunting credit on a larger sample.

**Hunts held up sealing.** A stage waited for its last probe, and one of 1,000 machines has always gone. The wait for
the liar was also divided by a speed that could be tiny. With twenty times the usual liars, the worst of eight quick
runs had a stretch of 5.17. A stage now ends at nine answers in ten, or after three times its expected time, and the
worst of the same eight was 2.32.

**Liars were caught late.** A disputed block waited in the same queues as any other, 20 to 30 shard times in a cold
pool, while its liar and the liar's twins went on voting. Disputed blocks and a hunt's first step now go ahead.

| Full run, cold | Stretch for each seed | Runs a shard |
|---|---|---|
| a sample of 1,000 | 2.51, 2.97, 3.07, 3.18 | 2.80 |
| a larger sample | 2.57, 2.60, 3.02, 3.10 | 2.71 |
| and disputes go first (other seeds) | median 2.67 of three, worst 2.72 | 2.45 |

The spread between seeds is as large as the gains, so take the order and not the sizes.

## A stop could lose a search

The code now calls a hunt a *fault search*. A job that is stopped early gives up its later shards, and with them any search on those. We had listed that as harmless bookkeeping.
It was not. Two machines with one bug agree on shard 0, and a third is caught on shard 1. The search would catch the two, but the job is stopped at one shard, and seals the wrong answer at once.
`stop-during-search.txt` did exactly that before e8548c6. Catches happen where work is in flight, which is always beyond the finished first shards, so this was the usual case of a stop during a search.

| Option | Verdict, on paper |
|---|---|
| Go on searching under the cancelled job | Its votes are gone, so nobody could be convicted, and a new leader could not begin again. |
| Make the stop wait for its searches | It takes minutes, a busy job always has another, and a paused job runs none. |
| Take third votes after any catch beyond the cut | Safe, but nearly every large job has one whose search is long over. |
| **Take third votes if such a search has not ended** | Chosen. The stop carries the log index up to which the leader has searched, so a catch that races it counts too. |

It costs up to one more run for each kept shard. A paused job has no searches on record, so any catch beyond its cut costs that.

## The limit

A hunt needs one catch. In a job so small that the machines with the bug meet its bad shards only once, and do so
together, nobody is ever outvoted. `docs/trust.md` gives the odds.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#how-a-block-is-decided), as of release 0.8.0.

If a caught worker repeats its wrong answer, other machines may share its bug. So the pool sends those shards to at
least 1,000 workers, and to all if one of them agrees. That takes at most 2% of the fleet's time. A leader that is short of time only sends them more slowly. The job is not sealed meanwhile.
A job that is [stopped](../docs/jobs.md#stopping-early) short of those shards cannot search them, and takes three votes on every block instead.
