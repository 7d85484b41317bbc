# Files are kept in crates

## The problem

A job's outputs were numbers, and at most 256 MiB. A study that solves its floods once and prices them many times must keep each flood's wet cells:
100,000 files of 200 KB, or 2,000,000 small ones. A block's value holds only one digest for all its files, so votes, folds and seals needed no change. The bytes did.

They must leave one voter once, be checked before their shard is accepted, and then last as long as the result. Every object costs each coordinator
three syncs and a place in its inventory, so there cannot be one for each file.

## How the bytes travel

| Option | Why, or why not |
|---|---|
| The agent uploads to a store over HTTP | Not built. It needs its own tickets, resumption, patience and fail-over, and large values have all four. |
| Files are part of a large value | Not built. Values are added up by two keepers and written again at each merge, so every byte would move many times. |
| **The voter who decides a block holds its cargo as it would a large value** | Chosen (commits c6155dfa and 745ecab3). It replaced no code. |

A small value still comes with its vote, so a job with files folds as cheaply as one without. The cargo ends with the value again. So a keeper needs only the hash that won:
that checks the value, and the value checks the files. One keeper is enough, since nothing is computed. It compares the crate with checksums from before the check once the crate has
its name, and the ledger works its word out again. So a flipped bit in the keeper or the leader stores nothing wrong.

Servers handle a cargo whole. Cutting one into parts with their own proofs would have given the ledger blocks that are half stored. Instead a block has at most 128 MiB by the job's stated
bounds, and about 2 MiB by what has been measured. The default bound of 4 MiB thus allows 32 shards. That costs a job of very short shards: with files of 1 KB on four agents,
100,000 ran at 8,500 a second, and 300,000 at 18,000 a second with `max_size = "2KiB"`. Some of that gap is the shorter job's start.

## What an object holds

| Option | 100,000 files of 1 KB | 2,000 files of 200 KB |
|---|---|---|
| An object for each block | 3,232 objects, 20.0 s | 2,000 objects, 13.0 s |
| **A crate of whichever blocks come together** | 104 objects, 11.9 s | 101 objects, 14.1 s |
| A crate of neighbours | Not built. Among thousands of volunteers some neighbour is always late, and a small file would wait for hundreds. | |

These are single runs of four real agents and three coordinators on three cores. The first row is commit a69fe968 with `crateBlocks` set to 1, so it has no commit of its own.
Without files the first job took 4.9 s and 6.8 s in those two pools, which shows the noise. 2,000,000 files of 300 bytes made 179 objects, in 70 s.

A crate that is not full waits for a fiftieth of the time that its job has run, and a minute at most. A fixed wait would either slow a short job, or give a slow one an object for each block.
The price is that the ledger lists each crate's blocks, at 12 bytes a block, for as long as the job is kept. Each file's digest and place are in the crate itself.

## Lost files

An unfinished job has each block's hash, so a lost crate costs one untrusted run for each block. A sealed job may have only an archive with the starts of those hashes, or blocks
that it inherited. Reopening its blocks would have needed a rule for each such state. So the pool starts an ordinary job, the *mender*, which inherits every sound page
and takes full votes on the rest. Its files are taken only if it reaches the same root.

We first treated a screened job as unfinished, since it keeps its votes. A test showed that it then waits for ever: the dispatcher runs nothing for a screened job. It gets a mender too
(commit bd1c6df3), and gives up its votes for that. Random commands found one more fault: a stopped job's successor began with the old count of bytes, and so paid its quota twice.

## What it costs

`tidelab bench files` was run on three cores, with 300 agents and files of 200 KB. The leader was killed in each job, and every job equalled its replay.

| Flags | Files a second | Stretch without files | With them | Of the reader | A coordinator's memory in each fifth of the job |
|---|---|---|---|---|---|
| `--shards 9000 --faster 3` | 32 MB | 3.206 | 3.212 | 3.205 | 510, 433, 438, 440, 466 MB |
| `--shards 8000 --faster 5` | 46 MB | 3.245 | 3.655 | 3.274 | 512, 443, 428, 448, 457 MB |

The second run used 2.4 of its 3 cores on average. For each gigabyte the coordinators together spent 11 s of CPU, and the gateways 3 s. A gateway had 156 to 197 MB, and rose through that range in each run.
To rule out a leak, one pool then took ten jobs of 1 GB in turn, and deleted each. After each, its gateway had 156 to 183 MB and its coordinators 387 to 476 MB, with no trend.
Agents sent 1.015 times the files' bytes.

At first a cargo had 15 s, as a value has. A file of 8 MB on a link of 100 KB a second was then run again, though the next volunteer's link may be no faster. It now gets a second more for each 64 KiB that has come.

## What is left

- An agent is asked for one cargo at a time. On loopback that is about 35 a second, which is what holds both designs to 13 or 14 s in the table above. Asking ahead would help only where an agent decides more blocks than that.
- Every coordinator keeps every crate, as it does all results. Sparing one would save a third of the disks, but then no single disk could restore the pool.
- With a bucket, the leader writes every crate, as it does every other object.
- A crate is never rewritten. One that a stop or an overturn has partly emptied keeps its size.

## The rules in detail

These are the details behind [the manual](../docs/bulk-data.md#kept-files), as of release 0.8.0.

1. The agent compresses a block's files onto its own disk. Blocks are cut so that those fit a quarter of what agents lend. An agent with a smaller disk may keep them in memory. Its vote carries only their hash.
2. The agent whose vote decides the block sends them, as it would a large value. The other voters delete theirs.
3. A keeper checks them against the hash that won. It stores the files of many blocks in one object of about 16 MiB, which is called a *crate*.
4. The block is accepted once that crate is on a majority of disks, or in the bucket. While a crate fills, `accepted` lags by up to 2% of the time that the job has run, and by a minute at most.

An extension shares its base's crates, but both jobs count them against the quota until one is deleted.

| If | Then |
|---|---|
| The agent leaves, stalls or sends other bytes | Anybody runs the block once more. |
| The job waits for room | Its unsent files may keep an eighth of each agent's disk. The other blocks are run once more when it goes on. |
| A block is overturned, as when a screened job is sealed | The new winner's files take the place of the old. |
| Every disk has lost a crate of an unfinished job | Its blocks are run once more. |
| Every disk has lost a crate of a job that has its result | The pool starts a job called `lost files of JOB`, which runs only those shards and their neighbours. Jobs that read those files get no machines meanwhile. It hands its files over and deletes itself, or disputes the first job if its outputs differ. If it fails or is cancelled, delete it, and the pool tries again. A screened job that is sealed after such a loss runs all its shards anew. |
| An agent, its gateway or an added keeper is of release 0.5.0 | It gets no part of such a job. |
