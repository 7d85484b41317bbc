# Reading Raft, Pebble and Linux against our code

We read `internal/replica` beside the source of `go.etcd.io/raft/v3` 3.7.0 and Pebble 2.1.7, and against what Linux promises of a sync.
The simulator could find none of these faults, since its store and disk do what we believed the real ones do.

| We believed | In fact | It caused | Test |
|---|---|---|---|
| Pebble's `Get` returns a read's error | For a blob file it returns an empty value, and tells only when that is closed | Damaged data was served, and the member did not learn of it | `TestEveryReadGivesTheValueOrReportsDamage` |
| Pebble reports damage | It panics if a blob file is missing or has a bad footer, and on any error half-way through rewriting one | The process ended, and would again after each start | the same, and `TestRewriteReportsADamagedBlobFile` |
| A sync at the start makes a readable batch durable | After a failed sync, Linux marks the pages clean | The member could acknowledge entries that were not on its disk | `TestBatchThatOutlivesAFailedSyncIsMadeDurable` |
| `EIO` means damage | A failed sync gives it too, with no file's name | The member gave up a sound store, or stopped without naming the file | `TestFailedSyncStopsAndNamesTheFile` |
| A damaged log reads as wrong bytes | A bad sector gives `EIO` | The member stopped, though peers could mend it | `TestASectorThatCannotBeReadIsAHole` |
| Syncing the data folder's parent is enough | That may be new too, and a path that ends in a slash is its own parent | A power cut could take a new folder whole | `TestNewFolderSurvivesAPowerCut` |
| The block cache has 32 MiB | Pebble takes its memory tables out of that | Under load there was no cache | `TestCacheHasRoomBesideFullMemoryTables` |
| The store is private | Pebble makes its folder open to all | In a data folder that an operator had made, other users could read the pool's secret | `TestStoreIsPrivate` |

Our older test of damage flipped a byte early in each file, and read only by scanning. So it missed both of the first two.

## Keeping Pebble from panicking

A panic in one of Pebble's goroutines cannot be recovered, and no later release was to be had.

| Option | Why not |
|---|---|
| No blob files | Twice the bytes written, and existing stores have them |
| No rewriting | One kept value would hold a whole file on the disk |
| Check each block as the file system returns it | We built this. The rewrite then failed cleanly, and panicked over the buffers that it still held. |
| **Check the whole file before its rewrite begins** | Kept. It reads the file twice, and knows the layout of its index. |

A write that fails during a rewrite [does not panic](bugs/pebble-panics-in-a-rewrite.md).

**The check was then heard by nobody.** We took it that a rewrite's error becomes a background error, as a compaction's does. Pebble gives it only to
`BlobFileRewriteEnd`, and tries again at once. Our test listened to that event itself, so it passed. An independent fault run flipped a bit in a blob file, and saw the store
use up 55,000 file numbers a second with no word in its log.
The event now reaches the same handler, and the test requires the store's own listener to hear of it. That run also showed other flips waiting 72 to 75 s
for the first reading of the whole store, which began after a minute. It now begins after 10 s.

## Raft

We found no mismatch that touches safety, in the order of storage messages and their responses, what must be synced, reads, changes of membership,
snapshots or learners. What we found about elections is in [raft-library](raft-library.md#changes-of-leader-that-nobody-wanted).

A leader applies only what its own disk has synced, even if both followers have it. So its slow sync is every client's.

## A handover is only a request

Raft gives up a transfer if the successor has not stood within an election time-out. The leader had resigned its office by then, and counted stalled ticks
only while in office, so with a hung store it neither served nor tried again. A test failed once in this way on a loaded machine, and 72 reruns did not.
Losing the first call to the successor shows it every time. Ticks are now counted for as long as Raft has the member as leader.
