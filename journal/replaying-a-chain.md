# Replaying a chain of jobs

An export holds no kept file, so a replay runs a source's shard when another opens its file. Release 0.6.0 did that inside the reader's call. Every step of a chain then held its memory and a thread at once.

| Way | For | Against |
|---|---|---|
| Every reader waits | Each shard starts once. | 30 steps of 128 MiB took 4 GiB. |
| Run each source whole, in order | It is the simplest, and holds one step. | An audit or one `shard` would run every earlier job whole. A source's files would all need disk, even if each is read once. |
| End a reader at each missing file, and start it again | It holds one step, and runs only what is needed. | A shard that opens 100,000 files would start 100,000 times. |
| **End it a few times, and then let it wait** | It runs only what is needed, and each shard ends once. | A shard repeats what it does before its first few opens. |

Only the first and the last were built. A shard for which n others wait starts again at most 2ⁿ times. So a usual chain holds two or three shards on each core, whatever its length. The export's own shards always wait, and so do those whose sources read no kept files. A chain of three jobs thus starts nothing twice in Go.

## Files

Nobody knows which file a shard will open next, so none can be dropped for certain. The latest stay in 256 MiB of memory, and then in 8 GiB of the temporary folder. Each file that has to be made again raises that second bound by its size, until what is in use fits.

## Processes

Each loaded source is [a confined process](bugs/replay-runs-kernels-unconfined.md), so only eight idle ones are kept. Each tile of a long chain would then start every step's process again. So a source that had to be loaded again runs its next shards too, for eight times as long as the loading took.

## Cost

These are single replays of empty shards, which is the worst case, on three cores of a busy machine. They include the cost of confinement.

| Chain | 0.6.0 | Now |
|---|---|---|
| 3 steps of 300 shards | 0.1 s | 0.4 s |
| 40 steps of 300 shards | 0.9 s | 5.4 s |
