# The agent's copies of an output passed the cap on memory

**Found by** the project's own earlier work, in [scratch-files.md](../scratch-files.md).

**How it showed.** With `--memory 512MiB --cores 8`, shards that each wrote 32 MiB took an agent from 36 MiB to 1,341.

**Cause.** Only the files in the sandbox were booked. An output is also received, folded, encoded, packed and spooled, and both processes' collectors let as much again gather.

**Fix.** Each shard books eight times its outputs, by the contract's rows at first and then by what shards have written. The first 4 MiB are free. The agent collects when its heap has grown by a quarter. Five copies and the usual collector were tried first, and left 800 to 910 MiB.

| Cap | Output | Most memory beyond the idle agent's, in two runs |
|---|---|---|
| 512 MiB | 32 MiB | 394 MiB |
| 640 MiB | 32 MiB | 592 MiB |
| 256 MiB | 8 MiB | 236 MiB |
| 128 MiB | 2 MiB | 116 MiB |

**Cost.** Fewer shards with large outputs run at once under a small cap. A machine gives such a job back if its cap is under the job's limit plus nine times its outputs, and those are over 7 MiB.

**The first rows.** A `concat` output of many rows was at first booked only once one shard had written it, so a job's first shards could pass the cap together (first-rows-pass-the-memory-cap). While a file grows, nothing tells it from scratch.
So a shard now asks once more when its kernel has ended, before anything is copied. One that is refused starts again, which can cost a job's first shards their work.

**Test.** `TestLargeOutputsKeepToTheMemoryCap` and `TestTheFirstRowsOfAJobKeepToTheMemoryCap`.
