# A smaller edge

## The problem

The product had grown from 61,605 lines to 67,501. About 29,000 of them lie outside the servers and the flood model: the sandbox, the agent, the commands and the public packages.
The aim was to take 2,200 from those, with no change for users. I read all of them. **About 700 went, a third of the aim.**

I had guessed that two releases would have left dead code and copies. `deadcode` found no function to delete, and a search for repeated runs of six lines found only import lists and struct fields.
What there was to find was the same job done twice in different words, which only reading shows.

## What went

Lines are net, and leave out tests. The second figure also leaves out package and import lines, since moving a small file into another saves those and simplifies little.

| Change | Commit | Lines | Without imports | Why it is safe |
|---|---|---|---|---|
| One constructor for all commands, one sampler of shards, one description of a local run | 9e8aaf2 | 296 | 213 | Every help text was the same, byte for byte. The scripts of the commands pass unchanged. |
| One reader of inputs | 6ec2f2e | 183 | 146 | See below. |
| One hash of a stream, one fold of an export's subtrees, one writer of outputs' JSON; nothing for the BSDs, or for the logs that 0.2.0 left on macOS | 58ddc8b | 187 | 77 | The frozen exports pin those bytes. The program did not build on FreeBSD. |
| No second way to resume an export; one way for root to act as the service | 3f0a0f2 | 73 | 70 | Servers have resumed exports themselves since 0.3.0. An answer that starts over is refused. |

## One reader of inputs

An agent read each input twice over. The parent process checked chunks, kept 32 MiB of them and read ahead. The child that runs the kernel had pages, windows and 32 MiB of its own, to ask the parent less often.
Now the child holds the checking reader, and the parent only passes on the three calls of its source. The child names bytes by their place in an input, never by a hash, so it still reaches only its own job.

One shard that copies a chunked input of 64 MB, in pieces of 1,000 bytes. Half of that input is past what stays in memory. Each row is four runs of ten shards, in turn with the old code, on three cores of a machine with a load near 90.

| The child | Processor time, s | The old code beside it |
|---|---|---|
| waits for an answer to each hint to read ahead, and reads 256 KiB at a time | 5.9 to 6.3 | 4.1 to 4.9 |
| **sends hints without waiting, and reads 512 KiB at a time** | 4.8 to 5.1 | 4.6 to 4.9 |

The two changes were not timed apart, and the first row was never committed. Commit c88e0bc has the two readers.
So streaming a large input costs about 4% more, and the parent holds up to 32 MiB less for each job. The first check of a chunk now counts as the shard's time, as it always did in `tidepool run`.

## What could not go

| Candidate | Lines | Why it stays |
|---|---|---|
| Unmapping an idle agent's code | 35 | I expected that child processes had made it needless. Without it three idle agents showed 51 to 54 MiB, and with it 40 to 41. The [target](idle-agent-memory.md) is 50. |
| Completing the answers that an early agent kept, which name no contract | 17 | 58ddc8b dropped them, since the pool would run their blocks again. But they are stored data, and a test of the upgrade holds us to them. I had run only the agent's own tests. They are back. |
| Keeping wazero's compiled code | 130 | wazero is the only engine of the macOS release. |
| The hand-over of slots, the habit of pages, joining a busy program without a lock | 140 | Each has a [measured gain](instance-reset.md) on 32 cores, from 1.6 to 8 times. I had three, which cannot show it. |
| Batches of short shards | 165 | Without them such a job is [fifty times slower](child-processes.md). |
| Lending a core, as well as standing aside | 140 | They look alike. But a shard that waits for data must keep its memory, and one that waits for a compiler must give it up. |
| The job file's own reader of tables | 130 | Decoding into a struct takes `Seed` for `seed`, so a file with both would lose one silently. |
| Straightening Go's dispatch loops, and the rest of the rewrite | over 1,000 | Its output is part of every contract. |
| The client's three kinds of patience | 85 | A slow export and a frozen gateway look the same without the second question. |

These counts are estimates. Only the first two were built.

## Faults that the reading found

| Fault | How it came about |
|---|---|
| `flood verify --pool-keys` never read the file, and called any signature "good, and by the key that you gave". 0.3.0 does so too. | The check lived in the function that opens one export, and this command opens a study. No test gave it the flag. |
| A child that ran a kernel on wazero had no temporary folder. Windows then offers only the system's own, which an ordinary account cannot write to. | A child gets none of its parent's variables, and only the one that compiles was given a folder. |
| `join`, run by an administrator on Windows, copied the password in `HTTPS_PROXY` into settings that every user may read. | The manual warned that those settings are open, but nobody had chosen to put that password there. |
| A proxy that answered CONNECT with a success other than 200 was taken to refuse. | RFC 9110 allows any. |
| On Windows, interrupts counted twice towards a busy machine. | Windows includes them in the system's time, and the library also reports them apart. |

Each has a test. Only the first test was run against the old code, and the three faults of Windows were reasoned from its interfaces, and not seen there.
