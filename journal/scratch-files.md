# Scratch files and the memory cap

## The problem

A shard may keep 256 MiB in `/out`, and that lived in Go's heap, outside every count. Four shards that each wrote 240 MiB took an agent whose cap was 128 MiB to between 3 and 5 GiB.
That is two faults. The files were not booked, which explains 1 GiB. And a file was one slice that grew by a quarter at a time, so the rest was old copies that waited for the collector.

Two things were fixed beforehand. No contract may change its hash, so a contract cannot start to declare its scratch. And no cap may change an answer, so a kernel cannot be told that the disk is full.

## Options

Only the last was built.

| Way | For | Against |
|---|---|---|
| Book 256 MiB more for every shard | Three lines | It doubles the default booking. A cap of 1 GiB would run two shards where it runs four, though nearly no kernel writes scratch. |
| Spill to the disk | Small machines could run such jobs | The child may open no file, so every read and write would cross the pipe. It needs a share of the disk cap, and leaves a group's data on the disk. |
| Ask as the files grow, and wait for room | No work is lost | Two shards that each hold half wait for each other for ever |
| **Ask as the files grow, and start again if refused** | A usual kernel never asks. Nothing waits while it holds memory. | The first shards of a job may lose their work, once each. |

A refused shard comes back with room for the most that it could ask, so it is refused only once. Later shards book at their start the most that any has asked.
In the test with room for two of four slots, 16 shards need at most 20 starts.

The first 4 MiB are free, so that a job with ordinary outputs pays no round trip to the parent, and loses no slot when the cap is an exact multiple of its limit.
A shard that runs alone may always have 64 MiB. Without that, a machine whose cap equals a job's limit would be sent that job, and could never write a large map.

## Where the bytes live

Booking alone would have left each file costing up to five times its size. Blocks from a pool in Go's heap would have stayed resident for minutes after their shard, while the agent booked that memory for another job.
So past its first 64 KiB a file is in blocks that are mapped and unmapped. A declared output still grows as one slice, since it must end as one.
By itself that keeps the child within 32 MiB of what its files hold, and brings it back within 32 MiB of where it started.

Blocks are not free. In `BenchmarkIsolation`, whose output is larger than it declares and so goes to blocks, two alternating runs on three cores of a busy machine gave:

| A shard in a child that | One slice | Blocks |
|---|---|---|
| does nothing | 4.6 and 4.9 µs | 4.8 and 4.2 µs |
| reads and writes 2 MB | 3.3 and 3.2 ms | 4.6 and 4.7 ms |
| reads and writes 64 MB | 214 and 140 ms | 232 and 198 ms |

That is about 0.7 ms a MB, for scratch and `concat` alone.

## What is left

The dispatcher does not know a job's scratch, so it may queue leases on a machine that has fewer free slots than it thinks, or send them to one that gives them back. It already rests such machines.
An output is also copied to the parent, and that copy is not booked.

## The losers' code

The unbooked files that grew as one slice are in 9ee8d5f. Booking and blocks both came in 33306d9.
