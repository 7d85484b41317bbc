# A busy leader

Since changed: a hard budget now binds all sizes of block. See [one-budget-of-votes](one-budget-of-votes.md).

This follows [the-leaders-lock](the-leaders-lock.md).

## The problem

A real leader took 35,000 votes a second in mid-job, and half as many near a job's end. In a profile of that end, patrols had 47% of the lock's time, and votes the rest.
Patrols had a budget of 3 million looks at leases a second, which was meant to be a part of one core. On a core of half the speed it is nearly all of it.
Votes then wait, so more leases seem late, and patrols have yet more to do.

The simulator could not show this, since its leader's time was free. So we first gave it a leader that takes its steps in turn, and pays for each vote and each look
(`--vote-time`). The real profile gave 23 µs for a vote, and a 160th of that for a look.

## The options

These are warm jobs on 2,000 honest agents of `field`, with the full job's chances. The leader was 20 times as slow as the column says, and its budget a twentieth.
Each cell is the mean stretch of 3 or 6 jobs, and is good to about 0.03 where it is under 3. A free leader gives 2.34.

| A vote takes | 23 µs | 35 µs | 46 µs | 69 µs |
|---|---|---|---|---|
| A budget in looks (c161b26) | 2.33 | 2.71 | 9.1 | not run |
| Larger blocks when votes take over 60% of the time | 2.33 | 2.71 | 3.00 | 19 |
| Patrols only in the time that votes leave | 2.39 | 2.37 | 2.46 | 3.40 |
| Both (baf3400) | 2.38 | 2.39 | 2.46 | 2.56 |
| **Those patrols, and blocks that grow only while the leader is really full** (21fb2e7) | **2.39** | **2.38** | **2.46** | **2.59** |

The first column looked like a price, so we ran 18 more jobs of each on new seeds: 2.34 with the old budget, and 2.33 with both rules.
Letting patrols fill 92% of the leader's time, and not 80%, changed nothing.

Larger blocks are the only thing that removes work. A block of four shards on four slots takes little longer than one shard, and costs the gateways,
the log and the leader a quarter as much. But it is harder to place near a job's end, so we did not make it the rule:

| With a free leader, 10 jobs each | Stretch | Votes a shard |
|---|---|---|
| **Blocks that ignore an agent's slots** | 2.34 | 2.12 |
| Up to twice as large, on agents with the slots | 2.37 | 1.55 |
| Up to four times | 2.47 | 1.03 |

So the real leader measures itself, and tells the dispatcher. A dispatcher that is told nothing does exactly what it did before, and all earlier simulations still hold.
Neither rule changes who can be drawn, or what a look costs.

At full size, on baf3400, one warm job with no liars took 2.41 with a free leader, 2.45 at 23 µs, and 2.57 at 46 µs.

## When blocks should grow

The first rule looked ahead: it multiplied the measured cost of a vote by the votes that the fleet could offer. The simulator liked it, and a real pool did not.
With 60 web pages open on a shared machine, it cast 1.33 votes a shard while acknowledgements took only 16 ms, and two jobs took 2.74 and 2.68, where an earlier run had taken 2.53 and 2.60.
A real leader has costs that do not depend on its votes, and small batches cost more for each. So the fewer the votes, the dearer each seemed. The simulated leader has no such costs.

Blocks now double in each 3 s that the leader is over 80% busy without its patrols, and halve in each 15 s that it is not. That needs no estimate at all.
With 4 s each way, or 4 and 12, a very slow leader's first job got its larger blocks too late.

## Making each vote cheaper

We tried that too, with changes that leave every simulation the same to the last digit (ad4b0f7). A lease that is well in time needs no look at its task's other runs.
A draw in mid-job needs only an agent's last lease, and an agent that its weight will reject needs nothing. In one pair of runs, of all but the last of these,
ticks took 8 to 13% less, and the core as a whole 3 to 4%. What remains is still waiting for memory, spread over dozens of places.

## Wrong guesses

- **That the answer was cheaper votes.** An hour of that might have given a fifth. The budget was worth a factor of three on a slow core.
- **That fewer rescues would cost stretch.** At 35 and 46 µs the patrols have a fraction of their old budget, and jobs take fewer third votes for it.
- **That fading sums are simple.** The first form faded the work but not the newest stretch of time. After a long tick the leader then seemed to have time to spare, and never yielded.
- **That the budget needs the cost of a look.** The first form learnt that, and set a rate. A visit that has begun is finished, and that overrun fed on itself. Skipping whole ticks needs no such figure.
- **That the separate machines' cores were too slow.** When we had them again, the lock was 30 to 65% busy for most of a cold job, and the new rules were hardly needed.

## What is left

- **A new pool on a slow leader.** Novices get single shards, since trust is earned by the block. At 46 µs, on baf3400, two cold jobs took 4.6 and 5.0, where a free leader takes 3.3. Their third jobs took 2.8 and 2.9.
- **One tick's patrols are still bounded in looks.** With an absurd 500 ms for a vote, a simulated tick takes minutes, and 34 of 1,000 small jobs were too slow to count as ended. At 50 ms, none of 3,000 was.
- **Draws on a late fleet** look at more agents, and are not in any budget.
- **A catch on a job's last block.** That is usually one of its longest shards, and the hunt then waits for 900 of 1,000 agents to run it. This seems to have been 36 s of one real job's 349.
  Asking more agents and taking the first 900 answers would be quicker, but would miss a bug that slow machines share. We did not try it.
