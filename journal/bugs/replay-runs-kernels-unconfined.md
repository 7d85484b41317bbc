# Replay runs kernels unconfined

**Found by** a reviewer, a model, in reading [an earlier record](../child-processes.md).

**How it shows.** In `run` and `replay` only the engine confines a kernel, even one from a stranger's export.

**Cause.** Only agents run shards in a confined child process.

**Fix.** `run`, `replay`, `audit`, `shard`, `flood verify`, and local sweeps and studies run their shards in the child that agents use. Only the few that `submit` and `estimate` time, of an analyst's own job file, stay in the command, where the pipe does not distort their times. The child now also asks its parent to prove each kept file that a shard opens, and sends the files for `shard --keep`.

Where the program cannot start itself, as under some emulators, it warns and runs the shards itself, since an export must still replay. The self-test's kernel decides that, so a stranger's cannot bring it about. On macOS the child is only a separate process, as an agent's is.

**Cost.** These are single replays on three cores of a busy machine. All of a job's inputs and outputs cross one pipe, except for the first 32 MiB of inputs, which cross once.

| Job | 0.6.0 | Confined |
|---|---|---|
| 30 shards that compute for 0.1 s | 1.1 s | 1.1 s |
| 300 empty shards | 0.07 s | 0.11 s |
| 200,000 empty shards | 0.5 s | 1.3 s |
| 300 shards that only write 2 MB | 0.8 s | 1.7 s |
| 12 shards that only read 200 MB | 0.7 s | 2.7 s |

Chains of empty shards cost more. These are the means of two replays of `exporttest.Chain`, on four cores of a busy machine. Their processor time rose 11 to 23 times.

| Steps | Shards in each | 0.6.0 | Confined |
|---|---|---|---|
| 10 | 500 | 0.26 s | 4.8 s |
| 40 | 64 | 0.33 s | 5.2 s |
| 100 | 4 | 0.42 s | 5.2 s |
| 300 | 2 | 0.87 s | 13.8 s |

[A later fix](replay-can-run-unconfined.md) confined `submit` and `estimate` too.

**Test.** `TestKernelsRunInAConfinedProcess` and `TestAChainReplaysInChildProcesses`.
