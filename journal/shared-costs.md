# Costs that jobs and clients can share

This follows [small-jobs-cost](small-jobs-cost.md). The servers had three cores of a shared machine, and the fleet and its clients two. A figure is of one run unless it says otherwise.

## A job of one shard

`tidelab bench jobs --shards 1` cost the coordinators 11.3 ms a job before these changes, and 6.4 ms with the first four rows. The aim is 1 ms. The counts come from the code.
I timed those four only together. So the last column is each part's time in the profiles before and after, of all three coordinators.

| For each job | Before | Now | CPU ms, before and after |
|---|---|---|---|
| Requests: submit, wait, probe the leader, fetch the outputs | 4 | 2 | 1.2 and 0.45 for waiting and outputs, with their looks at the job |
| Calls for a follower's opinion | 8 | a share of 2 | about 1.0 and 0.15 |
| Checks of the seal's signature in the API | 3 | 1 | 0.47 and 0.11 |
| Calls to other keepers | 2, or 1 | 1 | 0.15 and 0.09 on the leader |
| Walks through a struct, for a body's keys | 1 for each key | 0 | 0.19 and 0 |
| Scans of the store for its readers, on each coordinator | 1 | 0 | 0.15 before, and not measured after |

**The floor** on that machine is about 1 ms: four signatures of 55 µs, the seal's check on three coordinators and in the API at 90 µs each, and two requests inside two layers of TLS. The log's entries and syncs come on top, unless hundreds of jobs share each.
What is left is flat. Applying the log takes about 0.9 ms in all, its syncs 0.5, its messages 0.5, and the dispatcher 0.3.

| Not built | Why |
|---|---|
| Remember that a follower has confirmed a job's gist | A leader that had missed a change would go on showing the confirmed state. |
| One call to a keeper for many jobs' roots | It could save about 0.2 ms, and needs a second path for older coordinators. |
| Hold entries back, so that more share a sync | They already share one under load. At 350 jobs a second it would add a delay to every vote. |

## A waiting client

`tidelab bench jobs --waiters 1000` has clients wait for paused jobs, and takes off what the idle pool costs. The aim is 50 µs a second for each.

| | µs a second |
|---|---|
| Before | 321 |
| With the changes above, and three signs of life for each report in place of one each 1.2 s | 261 |
| And holds that end together, each 1.2 s | 29 |

I had guessed that the signs of life were most of the cost. But each of 50 reports a second woke three idle coordinators, for two rounds of heartbeats and an opinion, and waking cost more than the work.
The price of fewer signs is that a client in a crowd takes up to 8 s to leave a frozen gateway, where it took 2 s. A job's end is still told at once.

## A busy leader's ticks

In `tidelab bench mix --agents 2000 --shards 400000 --faster 10 --server-cores 3`, ticks took half of the leader's lock. A tick that outlasts 10 ms is due again at once, so it got a turn between any two other steps. Late votes then made more stragglers for it to look at.
Now a tick is followed by a rest of three times its length, up to 0.1 s.

| The morning | Busy | Seconds to acknowledge a vote | Accepted shards a second |
|---|---|---|---|
| Neither | 75% | 1.64 | 1,790 |
| The rest alone | 92% | 0.75 | 2,570 |
| [The log's steps first](overload.md) and the batches below, in three runs | 75, 84 and 88% | 0.89 to 1.79 | 1,670 to 2,340 |
| Those and the rest, in three runs by turns with them | 92, 94 and 99% | 0.13 to 0.82 | 2,510 to 3,120 |
| The same, with a pause between folds of 20 ms for each job that has begun | 88% | 0.75 | 2,510 |
| The same, without the batches below | 85% | 1.16 | 2,170 |

No run checked its results, and the last two rows are within what two runs can differ by. I dropped the pause, which commit 9a120605 had. The history has it, under "Try a pause between folds".

That commit kept a day 96% busy with one dispatcher. I did not take its changes out one by one, so the cause is inferred: it went in rounds, in which the log applied all that it had between two ticks. Of what was tried here, only the order of the leader's steps moved the busy share beyond doubt.

## A busy pool's batches

With sixty large jobs, each one's batch stayed under 32 KiB in its usual wait, or found no free keeper. Its values then went through the log, just when that was the limit. A sweep's variants never came to the 8 MiB at which batches start.

Commit 9a120605 let batches wait longer when many were filling. Now that depends on how many bytes of small values the pool gets, since batches that fall back at once are never many. A batch waits for up to 1 s, and only while its pace so far would fill it by then, so a small job's votes do not wait in vain.
I did not build batches that jobs share. A batch goes with its job's values, and one slow job would keep the others' bytes on the disks.
