# Taking large values out of the log

This replaces [values-through-the-log](values-through-the-log.md) for values of more than 64 KiB.

## The problem

A job whose shards each write a map of 250,000 sums put 7 GB on each of three coordinators in 35 s, for 4,662 runs, and stopped the pool for good.
Every first vote brought its 2 MB value through the log, and every value stayed until the job was sealed.

## Where the bytes go

| Option | Why, or why not |
|---|---|
| Keep the log, and delete merged values | One stream still carries 200 MB/s in front of every vote and command, and the log and the store each write it. |
| A second Raft group for values | Order is what Raft sells, and values need none. |
| **Files named by hash, put on a majority before the log names them** | Chosen. The log stays the only judge of what exists, and a bucket fits behind the same interface. |

A map is three quarters zeros, and its canonical encoding keeps them. Changing that encoding would change every result hash. So agents compress
for the trip, the vote stays on the plain bytes, and the leader stores what it was sent. A shard's map goes from 2 MB to about 0.48 MB.

## Deleting without a clock

The usual rule is to delete what is unreferenced and older than some grace. At 150 MB/s a minute of grace is a whole disk, and no grace is safe
against a paused leader. Plain hashes as names make it worse: dry maps repeat, so a follower may delete an object just after telling the leader that it has it.
We gave each name a stamp, and the ledger a floor below which it takes nothing new. A dead name never returns, so deleting is safe on a follower that is
hours behind, and in a bucket. The price is that equal values of different moments are stored twice, for a few seconds.

## Who sends the value, and how

- **With the second vote, which is held back until the value is safe** (commit 9f75b3a). That kept the old rule, "a vote counts only with its value".
  But a novice's block needs three votes, so in a new pool most stored values were of blocks that could not be merged yet.
- **After the deciding vote, from its voter.** Chosen. The ledger's rule became simpler too: a block settles when it is decided and its value is kept.
  An overturn after a merge, a lost object and a voter that leaves are then one case, a decided block without a value, which asks for one run from anybody.

An HTTP upload would have needed a second connection, a token and a proxy on every gateway. Pushing pieces down the agent's own connection would fill its socket
buffer, which at 100 kB/s holds other answers up for many seconds. The leader therefore pulls windows that take about 0.4 s, and keeps what has come.
On links of 100 kB/s that broke every 15 s, a 2 MB answer had cost 37 MB and never arrived. It now took 5 MB for all three voters together.

## What the simulator found

The pool simulator runs the real folder, inventory and count of a majority. In its first 2,000 seeds it gave a vote to an emptied coordinator that had none of
its objects. A snapshot counts as applied a moment before it is loaded, and in that moment the ledger wanted nothing, so nothing was missing.

## The losers' code

Commit 3b59861 sends every value through the log, and 9f75b3a sends it with the second vote. The other options were never committed.

## What separate machines found

A backup that was taken while only the leader's disk was full said that 151 objects were lost. Its pin held back deleting only on the leader, and the others
had merged and deleted the values that the leader lacked. Pinning by name would leave a gap between the snapshot and the request. So before the snapshot, the others
are asked to keep every stamp up to a little beyond the newest, for as long as the request stays open. A leader that dies thus leaves no pin behind.

A follower that lagged reported objects as lost which the others had rightly deleted. Only the leader's ledger is sure to be current, so only it reports losses now.

## What 100,000 seeds found

Three failed. In one, a job waited for ever for its last shard. The block's value was promised, but the vote that brought it had not counted, and no upload stood for the promise
any more. A leader looked for such promises only once, 15 s after its election. It now looks every 15 s, whatever left them behind.

The other two were the simulator's. It restored a copy of a disk that had a damaged object, and counted that disk as sound. And it asked a deposed leader to raise the floor for a removal.

## The rules in detail

These are the details behind [the manual](../docs/bulk-data.md#two-stores), as of release 0.8.0.

- Every coordinator keeps all kernels, inputs and results. Among three or more, each of a running job's other values is on all but one.
- A coordinator fetches what it lacks from the others. One that is new, or has an empty or old disk, votes only once it has all but those that most of the others lack too.

A removal is refused while it could leave an object on less than a majority of the coordinators that stay. If the one that leaves is up, those that stay first read their objects. If only one stays, it reads its log and its store too. The removal is refused until any damage is mended.

`doctor` says that all data is in the bucket only after listing it, and only if every coordinator is up and has the same `url`. Until most have, each keeps a copy of new objects in its own store. Each asks the bucket for a file every five seconds, and a read that brings nothing for 30 s fails. A coordinator that joins or rejoins first copies in what the bucket lacks.

The pool deletes an object from the bucket once its ledger has let go of it, and remembers its name until then. An object that the ledger has never known stays for 30 days, since it may belong to a later state of the pool. That includes what was still being stored when its job or upload ended. A page from a proxy never counts as the bucket's answer, even with status 200.

On earlier copies of the disks, other jobs' inputs may have been moved out of an object that they shared with a deleted job. The leader takes them back as soon as it works, and they cannot be read until it has.

A running job's lost values do not count against a backup, since their shards are run again. If the leader stops meanwhile, `tidepool backup` begins again, up to three times. `restore` first puts its objects in a folder whose name starts with `restore-`, which the pool empties once it has copied them.

| Mark in a bucket's folder | Meaning |
|---|---|
| `floor-N` | The pool has come this far. |
| `used-by-two-states` | Nothing may be deleted. |
| `kept-A` | A pool on copies of its disks did not know the object A, which is kept. |
| `in-doubt-TIME-A` | The unknown object A is kept for 30 days. |
| `moved-A-to-B` | The object B has what was kept of A. |
