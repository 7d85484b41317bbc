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

## The losers' code

Commit abe71bc bounds each block by its own place. The table's first two options were never built.
