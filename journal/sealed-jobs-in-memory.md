# What a sealed job keeps in memory

The job's own record has since [left memory too](the-past-in-the-store.md).

## The problem

In [an hour's soak](runaway-speeds.md#the-soak) each coordinator grew by 33 KB for each job. A sealed job kept its votes, so that a later catch can have its blocks checked again.
They are bounded at 3 million blocks, which we had reckoned at 100 bytes each. But in a small job each block is a page of its own. A heap profile gave, for each sealed job of about 275 shards,
25 KB of pages, 20 KB of encoded votes, and 5 KB of the workers' lists of the pages that they had voted in. The job's own record was 2 KB.

## The options

| Option | Verdict |
|---|---|
| A lower bound | Older jobs could no longer be checked again, or disputed. |
| Compress each job's pages into one string | It keeps the ledger from reading its store. But hashes do not compress, so we estimated 5 KB a job or more. |
| Drop each page's encoding, and read it when needed | The page itself is larger than its encoding. |
| The leader reads the votes, and puts them in the log | Applying an entry would still read nothing, at the price of a new command and a new state for a job. |
| **Drop all pages of a small job, and read them back together** | Chosen, in cf5b469. |

None of the others was built.

A job keeps only the first page that each of its voters voted in. That is enough to start a recount without reading anything, so a recount's record is the same as before.
Whether a job is in memory differs between coordinators, so no rule may depend on it. Two rules depend on whether it *may* leave. A recount is charged for reading the job back,
or one command could read 900 jobs. And the digest leaves such a job's pages out, or it would read the disk each second.
The transcripts are played a second time with every job evicted after each step, and the fuzzer's follower evicts while its leader does not.

Jobs of over 65,536 shards stay in memory, as reading one back would hold the lock too long. A few hundred of them reach the bound.
If a read fails, the coordinator stops applying its log, and is rebuilt as after any other damage.

## What it gains

Twelve analysts ran jobs of up to 150 shards, and one in a hundred of 20,000, on twelve stand-ins. The whole pool had three cores of a loaded machine. Each figure is one run.

| A follower's live heap | Before | After |
|---|---|---|
| At about 1,500 sealed jobs, as the log's cache of 64 MiB fills | 150 MiB | 85 MiB |
| For each further job | 50 KB | 2 to 3 KB |

`tidelab bench soak --for 10m --keep 10`, on the same cores, sealed 8,372 jobs. From its fifth minute to its tenth, the largest coordinator went from 631 to 643 MiB of resident memory,
and its disk stayed between 494 and 579 MiB. A job's record stays, and so do its results until it is deleted, so a pool that deletes nothing still grows by those.

## One catch stopped the pool

Half-way through, one stand-in turned faulty and was caught. It had voted in nearly all of 2,900 sealed jobs, and the dispatcher took them all up at once. It looks at each such job in every tick,
so ticks took half of the leader's time, and 6 of 26 slots were busy. In the next two minutes 56 new jobs were sealed, where 2,000 had been before, though tests shared its cores for part of that time. The code before eviction stood still too, for about a minute, with fewer jobs.

Rechecks now take turns, sixteen at a time (6c26377). One that lasts two seconds gives up its turn and goes on, since it may wait for ever for a voter. In the next run, whose catch came at 2,000 jobs,
the pool went on sealing 250 to 300 jobs each half minute, as it had before it. The rechecks took two minutes.

Such a catch still reads all those jobs back, and they stay until their rechecks are done. So the bound of 3 million blocks still limits the peak.

## Jobs that have begun

The jobs of a sweep all begin at once, and each had all its pages from its first vote. Now a job makes its pages only as far as it has come (51add71).
For a job of 2 million shards with one vote, a follower holds 2 KB in place of 1.04 MB, and the leader 145 KB in place of 1.2 MB.
That helps a sweep that is stopped early. One that runs to its end needs every page in the end, and an extension starts with its base's.
