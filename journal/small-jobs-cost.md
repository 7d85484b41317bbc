# What a small job costs

A working day costs the coordinators five times as much for each shard as one large job does. A job of up to about 4,000 shards has a page for each shard.
So each value went to two keepers, came back unchanged, and went through the log and into the store a second time.

## The figures

They are from `tidelab bench jobs`, with three coordinators, two gateways and the fleet on three cores. The machine's host held back 35 to 47% of the CPU time, and other work shared the cores.
Each figure is one run, so only large differences mean anything. All are far above those of a quiet machine, where a job of one shard had cost 8.3 ms.

| Coordinators' CPU ms a job | 60 jobs of 1,000 shards | 2,000 jobs of one shard |
|---|---|---|
| Before | 1,291 | 28.1 |
| A page of one block is stored once, and no empty range is deleted | 691 | 22.4 |
| And coders are kept | not run | 18.5 |

Remembering receipts' signatures came last, and was timed only by itself. A check takes 4 µs in `BenchmarkReceipt`, against 76 µs for a signature's check on a quiet machine. Checks had been 5% of the profile below.

### By turns, on a quiet machine

`tidelab bench jobs --real-time-rules --server-cores 12` then ran on 32 cores, with 200 lean stand-ins. Each pair of commits took three turns. A figure is the median, with the range in brackets, and every result that was checked equalled a local run.

| Commit | 100 jobs of 1,000: shards a second | Coordinators' CPU ms a job | 3,000 jobs of one shard: jobs a second | Coordinators' CPU ms a job |
|---|---|---|---|---|
| 50dfd08a, just before | 12,800 (11,500 to 14,200) | 522 (474 to 614) | 345 (343 to 387) | 19.5 (17.7 to 19.9) |
| ccbf52a9, a page of one block | 16,800 (15,000 to 18,500) | 303 (275 to 331) | 484 (479 to 526) | 15.0 (13.8 to 15.3) |
| d2868550, release 0.7.0 | 11,500 (10,700 to 13,000) | 561 (560 to 602) | 314 (298 to 333) | 20.8 (20.7 to 22.9) |
| ea1a86b0, all of this entry | 18,500 (16,400 to 18,900) | 277 (273 to 313) | 520 (516 to 611) | 13.2 (11.4 to 13.3) |

So the pages give most of the gain. The coders and receipts add about a tenth, which is the difference between two separate pairs and so is rough. The aim of 1 ms for a job of one shard is missed by 13 times.

## A page of one block

| Option | What speaks for or against it |
|---|---|
| Leave the value under its block's key, and point the page there. A trial did that, and doubled the rate. | That key holds the value's hash, which an evicted or archived job no longer has. Losers' values would outlive the seal. Deletion, salvage and room would each need a second kind of sealed job. |
| Have each coordinator write the value under both keys. | It spares the keepers and the log, but not the store. |
| **Write the block's first value under the page's key.** | A sealed job is stored as before, byte for byte. Only an open job differs. |

The third won (`pool/ledger/inpage.go`). The page's hash is the one that was voted for, and both keepers of the root check the value against it. These cases needed a rule:

- If the first value is outvoted, the winner is folded as before, over it. Should the first win after all, it is run once more.
- A stop gives the shorter job the longer one's place in the store, so a stopped sweep folds nothing. A restore may then put back the stopped job's earlier record, whose end would delete the shorter job's pages. Salvage parts the two again.
- A page that is damaged on the keepers' disks before the seal now costs one run. Before, it was folded again from its block.
- The first version counted such a value twice against the job's room, as if it were still copied. `in_page_bytes` takes it off again.
- Such values are not batched, since their folds put them in the log anyway. The first version applied that to the simulator and the tests of batches too, whose jobs are all small, and left them without batches.

A job that never stored a value under a block's key no longer deletes that range. The trial had deleted up to 128 keys one by one instead.

## Coders and receipts

The trial's kept coders changed the bytes between servers, which an upgrade node by node cannot have. `peer/gobs.go` finds the end of a stream's description of its types instead, so the bytes are those of a new encoder.

## What is left

The target of 1 ms for a job of one shard is missed by far. These shares are of the three coordinators' profiles, of 3 to 6 s of samples each.

| Load | Part | Share |
|---|---|---|
| Jobs of 1,000 shards, with pages stored once | System calls, most of them for sockets | 20% |
| | Applying the log | 11% |
| | Looking for stragglers, on the leader | 10% |
| | Checkpoints, flushes and compactions | 12% |
| | The keepers' tasks | 4% |
| Jobs of one shard, with kept coders, in a run's first seconds | TLS handshakes | 18% |
| | The API's requests | 19% |
| | Applying the log | 6% |

A small job's cost is now that of its messages: a vote for each shard and voter, and for each job several requests, a second opinion on each, a call to the keepers and its log entries. Only larger blocks, and sharing those messages between jobs, can remove them.

Three ideas were not tried. Longer waits for batches and between folds, when many jobs run, now matter only to jobs whose blocks are smaller than their pages, and these cores could not run a hundred of those.
The trial also ended the dispatcher's feeding early once no job had fresh work, and cached what waits behind each job. Neither showed in these profiles.
