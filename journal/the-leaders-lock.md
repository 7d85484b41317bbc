# The leader's lock

## The problem

`field` had a stretch of 2.57 in the simulator, and 4.3 on real machines. The real leader's one lock was always busy at 12,000 votes a second,
and the fleet offered 20,400. A profile gave 45% of it to the dispatcher, 13% to the ledger, 12% to checking values and 4% to MACs.

Nothing had warned us. The simulated leader's time is free, and `tidelab bench votes` has 64 agents, whose records all fit in a cache.
So we first made both visible. `go test ./internal/lab/fleetsim -run none -bench Leader` times the core's steps through a short job on the whole
`field` fleet (36afbe4), and a real coordinator reports how long each step holds its lock, as `tidepool_step_seconds`.

## What the time was

We expected to find dear algorithms in the draws and forecasts. We found a flat profile, whose hottest lines were `l.running()` and `w.record.Owner`: single reads.
A vote touches a few dozen small records at random in a gigabyte, and each is found through the one before. We timed such reads alone, on a busy virtual machine:

| A read at random in 1 GB | Small pages | Huge pages |
|---|---|---|
| that needs the one before | 620 to 650 ns | 300 to 350 ns |
| that does not | 46 to 63 ns | 10 ns |

So the leader was not computing. It was waiting, for one thing at a time.

## The options

The rates are those of the benchmark above. Each pair ran side by side on a machine with a load of 140 to 390, so only its ratio means anything.

| Option | Result | |
|---|---|---|
| Each link's reader checks MACs and values before it takes the lock (ec13fd0) | Takes 16% off the lock. It checks every value, where the lock checked only the first for each block. | chosen |
| Prefetch a batch's records, one pointer deep at a time (6bfcece) | 11,700 to 15,500 votes a second in its first form | chosen |
| Ask Linux for huge pages (5b4421b) | 23,300 to 28,400 | chosen |
| Write checkpoints outside the lock (6bfcece) | Removes the longest regular step: 230 to 440 ms for five seconds of changes | chosen |
| File 32 neighbouring tasks under one map entry (627381e) | The map had been a tenth of the lock's time in `bench votes`. | chosen |
| Take the lock for 128 answers at a time, and not for 256 events | `bench votes` fell from 117,000 to 113,000 | never landed |
| Also smaller log entries, of 512 or 256 votes, and more on their way | 107,000 and 100,000 | never landed |
| Larger entries, or half as many more answers on their way from each agent | within the noise | never landed |
| Lay the dispatcher's state out as flat arrays | not built | It would make the policy hard to read and to change, to save what prefetching saves. |
| Run the dispatcher beside the ledger, on a core of its own | not built | The dispatcher reads the ledger at every step, so it would need a copy, and a draw must follow the commit that it checks. |

Prefetching has one property that none of the redesigns has: it cannot change a decision. The same seed gave the same run, to the last digit of its stretch.
Even the draws are prefetched. Their random numbers are made a little early, in the same order, so the agents that they will pick are known.

## What it gave

On a quiet machine, three times in turn, with a real pool of 40,000 agents that offered 51,000 votes a second:

| | Before (05d44a7) | After (290fd2c) |
|---|---|---|
| Votes a second, over the job | 12,500, 13,400, 13,300 | 22,200, 23,200, 23,200 |
| In the best 10 s | 28,000 to 29,000 | 36,000 to 37,000 |
| Median time from a vote to its acknowledgement | 5.1 to 6.0 s | 1.8 to 1.9 s |

The dispatcher's policy and the trust rules also changed between those commits. The benchmark of the core went from 21,400 to 39,900, as medians of three (36afbe4 to 7ffc695).
We had wanted 45,000 on the real pool.

That was enough for `field` at its own pace, on one such machine: 3.15 cold, and then 2.53 and 2.60, where the simulator gives 3.26 and 2.51.
[A later entry](field-on-many-machines.md) has it on separate machines, with the flood model.

## Wrong guesses

- **That a prefetch is free to write.** `prefetch.Of(&t.work)` first reads `t`, for Go's check for nil, and so waits for the very miss that it should hide. That was 6% of the first form's time.
- **That huge pages always pay.** With a small heap, moving it took 7% of a coordinator's time for nothing (5b4421b to 9b95060). Asking in advance is worse: touching a fresh gigabyte took 4 s, and not 0.8 s, and that wait would fall under the lock. So a background loop moves what is already in use.
- **That shorter turns at the lock would keep more stages busy.** Each turn has a fixed cost, and the log's one goroutine needs two for each entry.
- **That less work under the lock would speed up `bench votes` too.** It stayed 10 to 15% under release 0.2.0 through all of this. [A later entry](votes-a-second.md) has the cause.
- **That a shared machine could stand in for a cluster.** Under a load of 200 to 600, whoever holds the lock is often not running at all.

## What is left

[A later entry](a-new-leader.md) deals with a new leader, with stopping and with requests.

- **The end of a job, behind a leader that is overloaded.** The rate then halves. In the simulator's profile that time goes on draws for late leases, which the patrols budget in steps and not in seconds. See [a-busy-leader](a-busy-leader.md).
- **A new leader in mid-job.** It took 3 s to begin its reign, and was then silent for 11 s, so the gateways closed their links. By the code, the first step makes a task for every open block,
  and the second draws for all that lack a lease. `Start` should leave those draws to the ticks. We found this only in the last run.
- **Memory.** Of a live heap of 2.1 GB, open blocks took 0.8 and their tasks 0.5.
- **Stopping a large job** is still one step of over a second, since every block moves to the shorter job's pages.
- **Checkpoints** no longer hold the lock, but they do hold up the next log entry, and so any request that waits for it.
- **The collector** takes about as much of the leader's other cores as all else together. Each value is copied several times on its way to the disk.
