# Stopping a job early

## The problem

An analyst who sees that the errors are small enough could only wait, or cancel and lose it all. The first n shards of a job are the n-shard job,
so the result is already on the pool. But the shorter job has another contract and other kept subtrees, and its seal must be as open to doubt as any.

| Option | Costs |
|---|---|
| Change the job's contract in place | `accepted` must fall or pass `shards`, and earlier receipts look like a rollback. Agents sign the contract's hash, and a submission's key names it, so both need exceptions. |
| A new job inherits the settled values, as an extension does | The votes stay behind, in a job that is neither sealed nor running. Rechecks, disputes, deletion and the ageing of votes each need a rule for that state, and for only its first shards. The shorter job's subtrees are also finer than the longer one's. |
| **A new job takes over the blocks, with their votes** | One step that grows with the blocks that are moved |

We built only the third. The old job is cancelled, which every part of the pool already understands, and keeps its counts. The new one is an ordinary
running job, so no rule about trust, sealing or disputes changed. Two things tie it to the old one: the serial under which small values are stored, since
the ledger never reads a value and so cannot copy one, and the id that picks spot checks. It also keeps the longer job's chances, used and unused.

Whatever does not fit the new job is run again. That one rule covers a block across the cut, a subtree that is too large, and a cut beyond what is done.
So the analyst may choose any length, which a sweep needs.

## The price

`BenchmarkStop` moves a million blocks of one shard in 1.2, 1.6 and 1.9 s, and the next checkpoint takes 0.3 to 0.5 s, on a machine with three times more work than cores.
The whole pool waits for that, once. It is [a long step](long-steps.md) of the kind that we removed elsewhere. Moving in instalments would need a job that is half in
each place while voters are being caught, and we chose the pause.

## What we had not foreseen

- **Blocks can be larger than the shorter job's kept subtrees.** A job of 2,000,000 shards keeps subtrees of 512, and one of 10,000 keeps subtrees of 4. Merging already
  allowed for that, but the dispatcher did not, so a stop would have run most quick shards again. It now cuts no block larger than a job that ended there could keep,
  unless a job of small values will end within half a minute anyway. That adds at most about 2,000 blocks for each doubling of the job.
- **Our first bound went by each block's own place.** Blocks in order then had one shard, while those cut further on, to learn their costs, were large. On a pool of four agents, 2,809 shards were done
  but only the first 120 in a row. The bound now goes by the next shard in order: 2,050 of 3,046 were kept.
- **One slow, early shard can make the finished first shards very few.** A stop cannot be undone, so without a number it is refused if it would keep under a quarter of the work.

A stop ends the job's hunts, as a pause does. A machine that is caught later still leads to a recheck.

## Finer rules

The old job names the new one in `stopped_as`, and repeating a stop gives the same new job. A stop repeats a few seconds' work from the start of a job of very short shards, and up to half a minute's from a job that was about to end. If the new job is small, or a machine has just been caught on a later shard, every block gets a third vote first.

A job that fails at a shard keeps the blocks before it, which count against the analyst's quota until the job is deleted. A stop with the failing shard as `--shards` adds the shards that come before it in its block.

`sweep stop` takes the length that the slowest variant has done, or `--shards N`, and cuts all variants or none. If that would keep under a quarter of what the unfinished variants have done, it takes the length that all have begun. If that too is so short, it is refused without `--shards`. A variant that has ended with more shards is run again shorter. One that failed is cut too, if it has kept that many shards, and otherwise stays as it is. A variant that was extended keeps the work of its furthest extension, and its other unfinished ones are cancelled. If the length is that of its base, the base takes its place again. A screened job that an earlier stop has replaced, and that you have since asked to seal, goes on.

A sweep's table goes by each variant's newest job. If that job is an extension and is cancelled, the variant is again what it was before.

## The losers' code

Commit abe71bc bounds each block by its own place. The table's first two options were never built.
