# Inputs in chunks

## The problem

An input was one blob under one SHA-256. It went through the Raft log, every agent fetched all of it from a gateway before its
first shard, and a broken upload began again. For 1 GB and 40,000 agents that is 40 TB, and a simulated stretch of 14.
One lock around the agent's cache also made every job wait for any job's download: 121 s for a job that takes 2 s alone.

## Could version 1 of the contract stay?

An agent must check a part against the contract, trusting no gateway or cache.

| Option | Verdict |
|---|---|
| A list of chunk hashes outside the contract, signed by the pool | Keeps every hash. But the pool could then show agents other bytes than the contract names. Not built. |
| SHA-256's inner state at each chunk's end | Looked as if it would keep the old hash and allow parts. It does not: a state is proved only by all the bytes after it. Not built. |
| **The contract names an index of chunk hashes** | Chosen. It is version 2, used only for a folder or a file of over 4 MiB, so small jobs keep their hashes. `whole_inputs` keeps a large one's. |

The index is flat. 100 GB in 100,000 files of 1 MB take 6 to 18 MB, which each agent fetches once. A Merkle tree would
save most of that, at a round trip for each level and a second kind of part in every replayer. The limit of 256 GiB keeps flat good enough.

The export carries the index, so a replayer needs no chunker, and accepts any cut.

## Where to cut

Fixed chunks share nothing after an insertion, so the cut follows the content, by a gear hash. restic's Rabin chunker
would have served, but the cut is part of a contract's hash and may never change, and this one is fifteen lines.
A cut is forced every 256 MiB, so that one large file uses many cores. That has a price: after an insertion, each forced cut
spoils a chunk or two. In 1 GB, overwriting 10 MB made 10.3 MB of new chunks, and inserting it made 12.8 MB.

A folder is its files joined end to end. A chunk for each file would make 100,000 requests of 100,000 tiny files, and one run
of chunks over everything would fetch a tile's neighbours with it. So files of 32 KiB or more have their own chunks, and smaller
ones share small chunks. Reading 1% of 200 KB tiles fetches 1.0%. Reading a scattered 1% of 4 KB files fetches 11%, which we accept.

## Checking what is read

The old agent hashed an input once and mapped it. That cannot work when the cache must evict in mid-job. A cache of
whole chunks in memory was the first plan, until we worked out that an 8-byte read would then cost a chunk's hash, about 150 µs.
So a chunk's first reader checks its SHA-256 and notes a keyed 64-bit hash of each 16 KiB page. Later readers read and check only their pages.
This also closes a hole: before, a file that rotted after loading made its volunteer a liar.

| `tidepool run` on 32 quiet cores, three runs each in turn | 0.2.0 | Now |
|---|---|---|
| 128 shards that each read all of 1 GB | 3.7, 3.7 and 6.6 s; 45 s of CPU | 3.5 s each time; 91 s of CPU |
| 100,000 shards that each read all of 1 MB | 0.81 to 0.83 s | 0.82 to 0.83 s |

So checking costs about 0.36 s of CPU for each GB that a shard reads past the first 32 MiB. One shard with 200,000 scattered reads
of 8 bytes in 1 GB took 4.5 s against 3.0 s, in one run on a busy machine.

On an agent, each read that the sandbox's child process lacks also crosses a pipe. The scattered reads took 63 s there, with the machine
overloaded. The child now keeps the first 32 MiB, so the same reads in a 3 MB input take under 0.6 s. Scattered small reads of a large input remain slow.

## Reading ahead

The guess is an eighth of the current run of reads, up to 8 MiB, so the waste is bounded by that eighth. The first version fetched
every chunk that the guess touched, and the child's own window ran on past a file's end. A job that read whole 1 MB tiles fetched twice what
it read. Now only chunks that lie wholly within the guess are fetched, and the window stops at the file's end.

## Waiting

A shard that waits for data holds a slot. Giving the slot away, as a shard does while its kernel compiles, would starve the download:
after every chunk it would wait for a whole shard of the other job. So the other job's shard runs as a guest, and is suspended whenever the first has data.

## On the coordinators

| Option | Verdict |
|---|---|
| An object and a ledger record for each chunk | 400,000 syncs and records for 100 GB, and a sweep that must read indexes. Not built. |
| **An object for each uploaded batch of up to 8 MiB, with its table of hashes in the log** | Chosen. A job lists its packs, so the ledger alone knows what is alive. |

Uploading 1 GB left 0.2 MB in a coordinator's log. A pack stays while any of its chunks is used, and two analysts' copies of one file are
stored twice. That is the price of the rule that a chunk is held only by whoever sent its bytes, without which a hash would fetch, or reveal, another's data.
Every coordinator keeps the table in memory, at roughly 150 bytes a chunk.

## One job's result as another's input

A new part in the export could have named the earlier job, but nothing would have tied it to the later result. Using the bytes that a result hash is
made of as the input would have made the input's hash the result hash itself, but every kernel would then have to decode our integers. So the input
is a plain folder with both: the outputs as kernels write them, and the earlier contract and root. No format changed, and agents fetch only the outputs that are read.

## The losers' code

Commit 3b59861 has one blob for each input. Commit 6d38013 is the last that reads ahead too far, and whose child keeps no input. The other options were never committed.

## What moved, as measured on 0.3.0

| Measured on one machine, with 1 GB that does not compress | Each agent fetched | Uploaded |
|---|---|---|
| a shard reads 1% of a file | 1.2% | |
| a shard reads 50 of 5,000 tiles | 1.0% | |
| a second job, with 1% of the file overwritten | 1.0% | 1.0% |
| a second job, with 1% inserted, which moves the rest | 1.3% | 1.3% |

Very small files do less well: reading 1,000 scattered files of 100,000, each of 4 KB, fetches 11% of them.

These times are for a folder of 100,000 files and 100 GB, on a busy machine with four cores for each program. The coordinator's memory stayed under 360 MB.
Only 1 GB of that folder was distinct, so the time to submit leaves out most of an upload, which goes at about 170 MB/s on one machine.

| Command | Seconds |
|---|---|
| `run`, with 64 light shards | 111 |
| `submit` | 74 |
| `export` | 317 |
| `replay` | 367 |
