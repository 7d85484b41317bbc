# A sound seal was disputed

A seal was disputed as soon as another answer had an ordinary quorum by itself, which can be two trusted owners. When a tenth of the trusted machines go wrong alike, the first catches reopen
thousands of sealed blocks, and the machines that are not caught yet vote on them. One block in a hundred then draws two of those.

`tidelab sim trust turncoat --agents 1000 --shards 5000 --share 0.1 --classes 1,1,1,1,1,1,1,1 --jobs 40` shows it. The machines turn at the seal, and a second job follows.
With third votes on, and the old rule, 36 of 40 right seals were disputed. With the new rule none was.

**The rule.** An answer against a seal needs seven more owners than the sealed one has. Each new vote is a step of a random walk, which ends when the sealed answer leads by two or three, or trails by seven.
With a tenth wrong, a block is lost with a chance of at most 9^-7, or one in five million. Such a fleet gets a few thousand tries before it is caught.

| Lead | A block's chance | Of 3,000 tries |
|---|---|---|
| 3 | 1 in 729 | nearly sure |
| 5 | 1 in 59,000 | 5% |
| **7** | 1 in 4.8 million | 0.06% |

A larger lead costs only a few runs of one block. But each owner more is a size of pool that falls under the exception below, so we stopped at seven.

**Small pools.** Three owners cannot give such a lead. The leader therefore says in each vote on a sealed job how many owners it could ask, and the old rule holds once so many have voted.
We first meant the leader to say only whether more are at hand. That would fail when the last two votes are cast together: each sees the other as still to come. The ledger must do the comparing.

The lead is added after the leading answer is picked. Otherwise the sealed answer would always be nearest to a quorum, and a pool whose other owners have gone home could not close the block for the true one.

`TestTurncoatsDisputeNoRightSeal` and the transcript `dispute-lead.txt` show the rule.
