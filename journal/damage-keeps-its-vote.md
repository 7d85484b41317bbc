# A damaged coordinator keeps its vote

**The problem.** Any damage made a coordinator give up its disk, and ask a leader for a new id. That needs a majority of the others. So the pool's own checks could stop a pool that had lost nothing:

- The store's check found a bad sector on two of three, in data that nobody read. One gave up its vote. The snapshot for it then met the other's damage.
- Nothing checked the log of a running coordinator. Two with a bad sector each, in entries that they had applied long ago, elected nobody after a power cut.

Two guards had been added before, for [a peer that is down](bugs/scrub-stops-pool-with-one-down.md) and for [a learner](bugs/scrub-counts-a-learner.md). Both only chose the moment at which to give up.

**The idea** is TigerBeetle's. Raft's promises are the term, the vote and the entries. A store is only a cache of committed entries, so its loss breaks no promise.

## The store

| Option | Why not, or why |
|---|---|
| Keep the vote, and rejoin once the leader says that it is this one's turn | It reuses the rejoin. But with one damaged and one down, nobody can ever be spared, and each rejoin is a time with no slack. |
| Raft's own snapshot | Raft refuses a snapshot that the log already reaches. Forcing it would drop acknowledged entries. |
| **Swap the store under the log** | Chosen. The leader sends an ordinary snapshot. The receiver names it in its log's state, and starts Raft again as after a crash. |
| Mend single blocks from a peer | TigerBeetle can, since its replicas' files are the same byte for byte. Pebble's are not. |

There are two harms. A store is *flawed* if a check or a reader has met damage, and *broken* if the machine cannot go on. Treating both as broken is simpler. But the check would then stop a pool of one, or one whose sound coordinator is down, over bytes that nobody reads. Every read is checked, so a flawed leader can give no wrong answer. It hands over at once if a sound one keeps up, and otherwise serves.

A broken member applies only changes of roster. Raft needs a roster to start, and that was in the store. Taking it from a peer fails when the peer is the one that lags. So each segment of the log starts with a copy of a flushed checkpoint. 0.5.0's logs get one at their first start.

A damaged leader admits no disk but an empty one. Admission makes a coordinator delete its old files, which might be the last sound store.

## The log

Frames have salted checksums, so reading can go on after a hole. The hole may have held a batch that replaced earlier entries, so all before it is dropped. The entries after it are right by themselves. If the store's checkpoint is among them, nothing is lost. A hole in the last batch stays fatal, since the last entry or the vote may have been in it.

The daily check now reads the log. It flushes the store, and drops the log up to the damage. A leader that cannot read an old entry for a follower sends a snapshot, where it used to give up its disk.

## What went wrong on the way

- The checkpoint in the log can be much older than the store's. The first coordinator of a pool that had grown took itself for a pool of one, and stopped. An older script caught that, and the simulator had not. The checkpoint is now taken on through the committed entries first.
- At first an entry had to follow a hole. One simulated seed in 15,000 flipped a bit just behind the last entry of a group that then elected nobody, and so stored only votes. Now a batch without entries says where the log ends.
- A start at first wrote the shortened log's base into its new segment. One misread would then have cost those entries for good. The header keeps the old base until the next compaction.

## What was measured

| | Before | After |
|---|---|---|
| Two of three with a bad sector in their stores | stopped | served through all 45 s of the watch |
| One with a bad sector, and one down | stopped | the same |
| Three logs with a hole in applied entries, and a restart | no leader | resumes |

The simulator now lets one member fall behind, and then damages each of the others in its own way. It also has checks find flaws in any number of stores. It leaves a store alone if the sound member is older than that member's log, since the pool then rightly waits.

**Still open.** If the only sound store is older than the leader's log, the pool waits for a restore. [A fresh hole](bugs/fresh-hole-costs-a-vote.md) can cost the vote.

## Leads that were followed

- **Pebble's own check skips value blocks.** True: a table has them when a key is written again while a snapshot is open. `TestACheckReadsEveryBlockOfATableWithOlderValues` flips a byte in one. They are now read too.
- **`abdicate` and `learnCommit` forge Raft's messages.** Each is one that a peer could truly have sent: a later term, or a commit index that is known, for an entry that the log holds. Both stay.
- **The check calls `DebugCurrentVersion`.** Pebble's public list of tables leaves out blob files, so it stays. A change to it breaks the build, or `TestACheckFindsDamageThatTheCacheHides`.
- **An export of an object that always timed out failed after 739 s.** Each time-out had doubled the limit, as for a slow link. A read from the bucket now ends after 30 s without a byte, which earns no more time.
- **Exports failed just after a new epoch.** 71 exports beside 15 new epochs, on a pool without a bucket, all succeeded.

## The rules in detail

These are the details behind [the manual](../docs/storage.md#damage), as of release 0.8.0. The daily check reads about 20 MB a second, and never stops a pool.

| Damaged | What it does |
|---|---|
| Older entries of the log | It drops the log up to there. A coordinator that needs those entries gets a copy of the store. |
| A part of the store that applying the log does not need | It hands the lead to a sound coordinator, who sends it a copy of its own store. While there is none, it serves, and only a read of that part fails. |
| Any other part of the store | It serves no client, and sends no snapshot or backup. If it has the longest log, it passes the last entries to a sound coordinator, who then leads and mends it. A pool's only coordinator stops. |
