# The draw, and counting its looks

Since changed: the numbers here are those of the first release, and [pricing-the-looks](pricing-the-looks.md) has the new ones.

## The problem

A lie is accepted only if a friend of the liar is drawn to confirm it. With a fair draw that chance is the plotters'
share f of the fleet. But a fair draw is slow. It gives a machine of speed 0.3 as much as one of speed 3, and a job
then waits for the slowest. Whatever the pool prefers (speed, idleness, many slots), plotters can be.

The first design drew in proportion to capacity, up to 1.25 times the median. Near a job's end it took the best of up
to eight, and it drew again whenever a lease was late. On paper, idle and fast plotters who gamble only in the tail
then win at about ten times f for each draw, and can cause more draws by answering so fast that the confirmer seems
late. That is some 15% of jobs where 2% is allowed. The design was changed on that reasoning, before it was attacked.

## The options

| Design | Verdict |
|---|---|
| Only the first, fair pick can make a quorum of two | Safe, but most blocks in the tail take three runs, and so does every small job. Not built. |
| Cap the speed that counts | Idleness is still worth a factor of eight. Not built. |
| **Let the draw be as choosy as it likes, and count each agent that it looks at** | Chosen. |

A gamble can be won only if some agent that a draw looked at is a plotter. So a job's allowance is in looks, not in
gambles. A confirmation makes a quorum of two only if its agent was found within the looks that the job has left. A
lost gamble uses up all the looks that its block had. The risk is then at most the allowance times f, whatever the
dispatcher does, and the tail can be tuned with no thought for trust.

In a warm job of the full run, a confirmation took 1.02 to 1.07 looks for the first eight tenths of the shards, 1.4 in
the ninth and 2.4 in the last.

## How unequal the chances are

Chances are equal, except that an agent whom confirming would keep more than 80% busy has less. With the runs'
log-normal speeds a fast machine then has, by calculation, 1.07 times the average chance, against 1.3 at first. The cap
is worked out from the fleet, with the largest 5% counted as no larger, so claiming slots does not move it.

| Share of a small agent's time for confirming | Looks for a confirmation, warm quick run, one seed |
|---|---|
| 0.8 | 1.14 |
| 0.7 | 1.12 |
| 0.6 | 1.11 |

A lower share saves hardly any looks, and gives plotters more in each. A draw that skipped an agent with a full queue
did not count that as a look at first. It must: plotters who claim many slots are never full.

## The attacks

80 plotters among 4,000 agents, so ten times the usual odds, and jobs of five shards an agent, which are nearly all
tail. The bound is about 17 in 100 (`tidelab sim trust plotter --agents 4000 --share 0.02 --shards 20000 --tactics T`).

| Tactics | Jobs spoiled, of 100 |
|---|---|
| `plain`: ordinary machines, nine gambles open | 8 |
| `fast`: four times the speed, two slots | 11 |
| `at-once`: 27 gambles in one go | 7 |
| `tail`: fast, and only in the last tenth | 15 |
| `tail-wave`: the same, with 27 open | 14 |
| `linger`: in the tail, and slow to answer, so that the block seems long | 16 |
| `dodge`: a loser gets itself caught elsewhere first | 1 |
| `fish`: drop leases and reconnect while a gamble is open | 5 |

Differences under about 7 are noise. These were run at commit 582969a. The first plotters won nothing: they all
gambled before any could see whether a friend had been drawn, and so burnt their own backers.
