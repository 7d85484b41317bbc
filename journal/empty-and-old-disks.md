# Empty and old disks

## The problem

Only A and B hold a write. While A is down, B gets an empty disk, or last week's copy. To Raft, B and C are a majority, and the write is gone.
The simulator shows it: with ids that come from names, or with copies trusted, it loses a write within about 130 seeds.

B cannot always wait for everyone, though. A bare majority that merely restarts must resume by itself.

## Coming back

| Option | Why not, or why |
|---|---|
| An operator removes and adds the member | Nobody is there at night, and nothing stops an old disk from voting first. |
| Keep the id, and stay silent until caught up | The leader still believes what that id acknowledged, and etcd's Raft panics when the follower has less. The member may also have voted in a term that it has forgotten. |
| **A new id, as a learner, then one joint change** | Raft's own proof applies, since no id ever forgets. It costs a whole snapshot, even for a copy that is a minute old. |

So empty, old, damaged and removed disks all take one path. The old files stay until a leader has committed the new id, which shows that a majority lives without them.

## Finding out

| Sign | Finds | Misses |
|---|---|---|
| The files' identity | any `cp`, `tar` or `rsync`, with no witness | a snapshot of the whole device |
| Peers' marks | that too, and a disk that lied about a sync | anything, while every witness is down |

Neither is enough alone. In the order above, C may never have heard from B after the copy was made.

Two first ideas fell on paper. An inode number alone will not do, since ext4 hands the same one out again after `rm` and `cp`. And one counter for starts and writes
lets an old disk pass its mark by restarting often enough. So the identity includes a change time, and the two counts are separate.

Identity also suspects the innocent: a pool that is moved to new disks consists of copies, and would wait for ever. If all voters are up, most are copies and
no mark speaks against any, it resumes. That would also accept a rollback of the whole pool. Clients' receipts are the guard against that.

## What the simulator found

| Seeds | Fault | Cure |
|---|---|---|
| 1 in 40,000 | A disk emptied during the founding left one member in a group of its own. It rejoined under a new id, a second disk was emptied meanwhile, and the pool was stuck. | A member that has promised nothing keeps its id, and votes at once. |
| 2 in 100,000 | Disks emptied again and again during the founding left several groups, none with a majority. | A member whose group can never elect becomes blank again. |
| 1 in 100,000 | A leader's clock leapt an hour, which passed for the time that shards take. A hunt then held up a seal. | The core leaves such leaps out. |
| 1 in 20,000 | A torn write came back. | See [storage-engines.md](storage-engines.md). |
| 1 in 4 | An answer that was sent again to a new leader counted as a second run. | It counts only under a new draw. |
| 1 in 2,000 | A dissent that came after all owners had voted needed a fresh draw, and nobody was left to draw. | A backer may be drawn again. |

None of them changed a result. A few hundred seeds would have missed all but one, so a change to the rules or to recovery deserves ten thousand.

A test of only such foundings then showed a worse hole. A founder trusted a peer's word that it was empty for 2 s, in which that peer could have founded a pool
with a third, which was then emptied. No seed lost a write that way, but one could have. Founders must now name the same disks to each other.

One early failure was the simulator's mistake. It damaged a disk before the founding, and expected a pool. But a damaged disk is not an empty one, and may hold
the only copy of something. The coordinators were right to wait and name the file.

## Removing a coordinator that is down

100,000 seeds of the simulator broke promise 2 seven times and stalled once, where the first 6,000 were clean. Our first guess was that a learner was promoted
before it held its objects, because each report followed a promotion. It was wrong: printing every write of the lost object showed it on the old coordinator and one other.
The old one was removed, and then the other lost its disk (four seeds).

The simulated operator skipped the check that a real removal passes, so we added it there. A second reading showed that this hid a real hole: the real check (commit 9de7302)
let a coordinator that is down go at once. Documenting that was the other option, but a removal must not turn one more lost disk into lost data. It now waits until
all that the others hold is on a majority of them.

The other four were the simulator's own. It never scrubbed a restored copy that had a flipped bit (three), and waited for an idle pool to collect an unused object (one).

The simulated check (commit 6070b78) was kinder than the real one, though: it saw damage that nobody had read, and its invariant still counted the disks of coordinators that had left.
Both now call one pure rule on the same lists. With that (commit 0695252), 1 seed in 4,000 broke promise 2 again, and the hole was real. A value was put on two of three voters, a fourth
was promoted, the check passed on a ledger that did not name the value yet, and one of its two disks left. Voiding puts at a promotion would not have covered votes that
were already waiting for the log. The floor under objects' stamps covers both: once it has passed the stamp of the moment, every earlier put is in the ledger or dead. A removal now waits for that, which takes about half a second.

Waiting for a majority also kept a dead coordinator in a pool of three for as long as one survivor's disk was full. Nothing could come of that wait, and one of two disks
is all that promise 2 needs, so it may now go. A leaver that is up and has a copy is still refused, since there the operator can do better.

## The rules in detail

These are the details behind [the manual](../docs/storage.md#what-a-fault-does), as of release 0.8.0.

| Sign | How it shows |
|---|---|
| Copied files | The log records its own inodes and a change time, and its newest file was last changed when it was last written. `cp`, `tar`, `rsync`, `chown` and `chmod` upset that. `mv` within one file system does not. |
| A folder that was put back in place | The coordinator counts its starts and promises in `tally.v1`, beside its keys. A folder with lower counts is a copy, whether a device's snapshot or `rsync --inplace` made it. |
| An old disk | Each coordinator counts its starts and promises, and its peers store the highest counts. A start from lower ones is old. |
| A disk that was replaced | A newer list of coordinators lacks its id. |

A disk that holds another pool is never emptied.

| Fault | What happens |
|---|---|
| No room for a copy of the leader's store beside its own | It gives up its vote, deletes its own once the others have admitted it again, and rejoins. If that is not enough, it also deletes the objects that the leader calls dead. If no leader is left to admit it, it takes its vote back, and tries again. |
| Hangs while it takes such a copy | The sender gives up after 30 s without a MiB, and frees its own old files. |
| Nobody reads its log | It goes on. It keeps 1 MiB of lines, and counts those that it drops. |
