# Checkpoints and sealing at 40,000 agents

Since changed: reopening blocks is no longer one long step. See [long-steps](long-steps.md).

## The problem, and how we knew

The quick run and the simulator both gave a warm stretch of 2.12 to 2.2. The first full run on separate machines
(the flood model, 2,000,000 shards, 40,000 agents on 80 machines) gave 2.97 cold and 2.54 warm. The job had every vote
about 30 s before it was sealed, and the leader peaked at 2.2 GiB. The simulator could not have shown either: its leader's CPU is free.

Two profiles of the leader, and a heap profile, had one cause between them. We had assumed that pages, the kept subtrees
of 512 shards, complete in order a few seconds behind the front of the job. They do not. A page has some 200 blocks, and one of them nearly
always lies with a slow or vanished agent, which the dispatcher is right to leave alone until the end is near. So in mid-job
about 500,000 blocks were in open pages, and most pages completed in the job's last ten seconds.

- Every checkpoint encoded every open page that had had a vote: 310 ms of each second, under the leader's one lock.
- One goroutine then had to read and fold most of the job's values, at about 35 µs each, while the fleet stood idle.

## Checkpoints

| Option | Why or why not |
|---|---|
| Checkpoint less often | Less work in all, but each stall is as long. Not built. |
| A record for each block | Writes only what changed, but adds a store write to every vote, on the path that limits throughput. Not built. |
| Smaller fixed parts of a page | Confirmations land all over an 8 s window, so we estimated that nearly every part would be dirty. Not built. |
| **A patch for each page and checkpoint, and the whole page once it is done** | Built. Each changed block is encoded once a checkpoint. The price is that two coordinators' stores no longer have the same bytes, so two tests now merge patches before they compare. |

## Folding

| Design | Job | Machines | Warm stretch | From the last vote to sealed |
|---|---|---|---|---|
| One goroutine, a look-up for each value | flood | 88 | 2.54 | about 30 s |
| All 8 cores (and patches) | 682 sums | 88 | 2.21 | about 5 s |
| **And one pass over each 256 shards' values** | flood | 1,000 | **2.14** | 0.2 s |

Each is one run, and other changes landed between them, so only the last column belongs to folding alone.
Eight cores alone left a backlog of about 10 s: Pebble sets up an iterator over every level for each look-up, and that scaled badly.
Keys already sorted by shard, so a scan reads the same values without that cost, and without copying them.

Not built: folding the finished parts of open pages ahead of time, which we put at 160 MB more on a leader near its limit;
and hurrying slow agents in mid-job, which would bias the draw that the risk figures rest on.

## Left

In the cold run on 1,000 machines the leadership changed once with no fault, at 83% of the job. The quorum had risen in that job,
and reopening blocks is one long step of the ledger, so that is our guess. We did not confirm it.

Later, with every hold of the lock logged, the longest step took 0.7 s, and a leader is replaced only after 2 s. Six more jobs of this size had no such change.

## Ten times the fleet

400,000 simulated agents take 20 times the CPU time of 40,000, for 11 times the messages. We expected a quadratic step: ten times the catches, each decoding pages
ten times as large. A profile at 160,000 showed none. Every function had kept its share, and the hottest lines were still first reads of a worker, a task or a block.
So it is the caches, and the cure would be a layout with no pointers to follow. That was not built.
