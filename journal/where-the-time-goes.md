# Where the time goes

## The question

Where does the time of the main job go at its full size, before any of this release's speed work? The run is `tidelab bench field --jobs 3`: 2,000,000 shards on 40,000 real agents.
It needs 32 cores that do nothing else, and about 20 GB of memory. One such machine is the smallest set-up that can answer.

## The main job before the speed work

Commit 63e8f5b5 ran it once, with seed 1, on a virtual machine of 32 EPYC cores and 62 GiB. That held three coordinators, four gateways and the whole fleet. Its dispatcher is that of 0.7.0. All three results equalled their replays.
The machine's host took about a tenth of its time in one sample, and its load was between 39 and 59, so the requests' tails are partly the machine's.

The *limit* is the time for two runs of every shard, which is the least that a seal needs, if no slot ever idles. The job is 20.0 million seconds of work, and the fleet offers 203,400 seconds in each second. So one pass takes 98.3 s.

| Seconds | First job | Third job |
|---|---|---|
| **Wall time** | **328.2** | **276.7** |
| **Limit** | **196.5** | **196.7** |
| Wall time ÷ limit | 1.67 | 1.41 |
| Stretch | 3.34 | 2.81 |
| Runs a shard, and with the later checks | 2.86, 2.92 | 2.18, with its checks still to come |
| **When half, 90% and all of the shards had** | | |
| their first lease | 110, 183, 243 | 91, 152, 191 |
| their first vote | 124, 193, 285 | 101, 161, 220 |
| their second vote | 197, 278, 314 | 173, 225, 250 |
| been accepted | 227, 289, 328 | 175, 228, 261 |
| When half, 90% and all of the machines had finished | 297, 301, 328 | 236, 239, 277 |
| **The long tail,** from 90% of the machines to the seal | **27.6** | **37.3** |
| **Requests: the typical one, and the slowest 1%** | | |
| the submission (there is one) | 0.081 | 0.031 |
| `status` | 0.005, 0.070 | 0.004, 0.028 |
| a vote's confirmation | 0.047, 3.9 | 0.039, 0.22 |
| a free slot's wait for a lease | 0.000, 6.2 | 0.000, 20.8 |
| **The slots' time up to 90% accepted, in %** | | |
| computing | 97.1 | 93.0 |
| adding up and on disk; sending and fetching | 0.0; 0.0 | 0.0; 0.0 |
| stalled or cut off | 0.3 | 0.4 |
| waiting for a confirmation | 0.2 | 0.0 |
| waiting for a lease | 2.4 | 6.6 |
| The leader's lock was held, in % | 61 | 60 |
| Cores of the coordinators, gateways and fleet | 2.8, 4.6, 8.6 | 3.0, 4.9, 8.9 |
| **What the last 1% of the shards spent their time on; and the very last** | | |
| waiting for their first lease | 154; 120 | 109; 153 |
| runs of the usual length | 10.8; 30.0 | 9.4; 18.1 |
| a costly shard or block | 0.8; 36.2 | 0.5; 17.9 |
| a slow machine | 4.1; 1.5 | 2.4; 26.4 |
| queued on a machine | 4.7; 18.6 | 3.5; 5.9 |
| a volunteer's pause | 3.4; 41.5 | 2.7; 20.0 |
| a stall or a departure | 0.4; 0.0 | 0.3; 20.0 |
| waiting for a confirmer | 122; 80 | 111; 0.1 |

The second job took 297.1 s, a stretch of 3.02 at 2.34 runs a shard, and 53 s from 99% to its seal.

## What it says

- **In the first job the machines are busy, so they need less to do.** Third votes are 85 s of the 132 s over the limit.
- **In the third it is the tail.** Of the 80 s over the limit, 37 are the tail, 18 are third votes, and about 15 are slots that wait for a lease. The last shard was a costly one that met a slow machine, a pause and a stall in turn. The seal then came 15 s after the last shard was accepted.
- **Confirmations are put off.** Half of the shards have a first vote at 101 s, and a second only at 173 s. The last 1% waited 111 s for a confirmer, so whatever goes wrong with them goes wrong at the end.
- The servers are not the limit of this job, though the leader's lock is held 60% of the time at 15,000 votes a second.

## The overloaded day

The question: with the [bounds against overload](overload.md), does the day that [used up 0.7.0's descriptors](bugs/leader-runs-out-of-descriptors.md) still stop the pool, and where does its time go? It has 40,000 real agents and 400 analysts, so it too needs a machine of 32 cores to itself.

`tidelab bench day --agents 40000 --faster 1.5 --analysts 400 --stored 0 --shards 1000000 --real-time-rules` ran once, with those bounds and before any speed work. The machine's host took 11 to 46% of its time, and the day had ten times the maps of 0.7.0's run. So the two are not a fair pair.

| | This run | 0.7.0's |
|---|---|---|
| The morning's votes a second | 1,255 | 2,160 |
| The median wait for a vote's confirmation | 52 s | 48 s |
| The fleet's busy share | 10% | not recorded |
| The leader's descriptors | at most 4,439, which followed the number of open clients | 1,996 at 328 s, and all 20,000 at 493 s |
| The leader's memory | 2.7 GiB | 2.2 GiB at 328 s |

It ended at about 360 s, when the pool refused a job for lack of room on a disk of 32 GiB. That was before the night, in which 0.7.0 failed, so the question of descriptors is still open. All 734 jobs that had sealed equalled a local run.
The bounds do not save the rate. This day is [far more than the leader can count](bugs/small-jobs-starve-the-votes.md), and the dispatcher has no gate that stops it from cutting more work meanwhile.

## The day's mix

These are the shares of all servers' CPU time in `tidelab bench mix --agents 10000 --shards 500000 --faster 7`, in three runs of commit f5d93ca4 on [a crowded machine](a-day-to-its-end.md). The whole is about 400 µs for an accepted shard, which takes 3.6 to 3.8 runs and 0.45 votes.

| Part | Share | It grows with |
|---|---|---|
| Gateways, of which a third is writing to agents | 27 to 30% | votes, and a heartbeat a second for each busy agent |
| Keepers and objects | 18 to 22% | maps, which are under one in a hundred of the shards |
| The log and the store | 12 to 14% | blocks |
| The collector | 9 to 12% | maps, and the heap |
| The dispatcher | 8 to 9% | votes and open jobs |
| Three ledgers | 5 to 6% | votes |
| Their checkpoints | 4 to 5% | open jobs and machines |
| The API, the leader's links and all else | 10% | |

The counts below come from the code, for a block that takes three votes.

| A value is | Hashed | Checked or decoded | Added | Written |
|---|---|---|---|---|
| Small | 8 times: by a gateway and the leader for each vote, and by two keepers | 8 times, likewise | twice | to three logs and three stores, or in a batch to two disks |
| A map that is stored alone | 3 times, and packed about 5 times more | 3 times | twice | to two or three disks |

A small value's hashes and checks are only 1.5% of the time. So the cost is that of messages, and only fewer votes for each shard can lower it by much. A larger fleet has those, since its variants soon have enough shards for blocks of 16.

## How each part is measured

A benchmark's output ends with a table of where the time went, for the first job and a typical later one. `--json` has it for every job. Its times count from the call to submit.

| Part | How it is measured |
|---|---|
| limit | It is twice the ideal time, since every shard needs two votes. |
| half, 90%, last | Stand-ins write down each lease, and these say when so many shards had reached each phase. A machine is done at its last answer before the seal. |
| wait for a lease | This is how long a machine had had a free slot when a lease came. |
| slots' time | Each process of the fleet looks at 256 machines ten times a second, until 90% of the shards are accepted. An idle slot waits for an ack if its agent has an answer that is not acknowledged, and otherwise for a lease. |
| last 1%, last shard | Each is followed back from its last answer to its first lease. A run's time beyond that of a median machine counts as a slow machine. A lease that came to a stalled machine may count as the wait for a confirmer. |
