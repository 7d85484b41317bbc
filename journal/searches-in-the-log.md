# Fault searches in the log

## The problems

**A catch in a sealed job started no [search](hunts.md).** Idle machines check sealed jobs, so that is where many faults now show first. Two machines with the same bug could then keep a wrong block in that seal.
On real processes, a machine that went bad was caught without a search in 2 runs of 12. Both times it was caught in an earlier job, which was being checked.

**In [`surge`](cells-on-many-hosts.md), 7 of 88 jobs stayed unsealed for minutes** with all their shards accepted. That run's state is gone. These could each cause it, and the first three are mended:

1. A search's patience was for a block on one slot.
2. It needed nine answers in ten, and counted the probes of machines that had gone. With a quarter of them gone or hung, a simulated job whose blocks take 4 s waited 341 s for its seal. It now waits under 0.1 s.
3. The log only said that a cell owed *some* search. So a cell that moved repeated all of the job's searches. Where it lacked the liar, it sent the whole block round, even for a passing fault.
4. `accepted` never falls. After a late catch or an alarm, a job can show all its shards and still need a run for most of them. That is as it should be, but `status` did not say so.

`status` now says whether such a job waits for more runs, for a search, or for its outputs to be added up.

## The options

| For a sealed job | Why, or why not |
|---|---|
| Search from the leader's memory | Not built. A new leader could not tell which sealed jobs it owed one, and the job's votes might be archived meanwhile. |
| Put the seal in doubt during the search | Not built. Nothing has contradicted it, and all that rests on it would wait. |
| **Each job lists its open searches** | One list serves sealed jobs, moved cells and new leaders. It has the narrowed range, so the liar is not needed twice. A pool of one cell logs one or two more commands for each catch. |

| For late probes | Why, or why not |
|---|---|
| Call them late as any lease is | Not built. At a job's end that allows only the time of the fastest machines, so most of the sample would be dropped. |
| Wait for nine in ten, with no limit | Not built. They queue behind other jobs' blocks, which may take an hour. |
| **A limit that counts slots, and the search goes on after the seal** | The usual rescue replaces a probe whose machine has gone. A search that the seal cuts short begins again in the sealed job, where it has ten minutes more. Before, it was dropped. |

## What I got wrong

The list alone changed nothing in the simulator. A small job's checks run on the second engine, and a catch on an assigned engine called for no search either.
That rule is gone. The search's first step runs the liar on its usual engine, and it ends there if the liar is right.

A sealed job's search also began while its catch was still being observed, just before the liar lost all its leases, its probe among them.

## Colluders

The holds that the list replaced are in the parent of 42af60e4. These are 150 jobs of `tidelab sim trust plotter --agents 600 --shards 1500 --share 0.1 --no-alarms --classes 1,1,1,1,1,1,1,1 --tactics fast`.

| Wrong jobs, and those that stayed undisputed | One cell | Three |
|---|---|---|
| Before | 47, 16 | 57, 26 |
| After | 47, 16 | 56, 19 |

In seed 47, colluders had two honest checkers caught on a block that they had won. The search then brought 61 more honest votes, which were caught too until they had overturned the block. All 63 were cleared within a minute, and 30 more colluders were caught.
