# Splitting the servers

## The problem

A newcomer to the servers' code met three obstacles.

- **Private words.** Nobody could guess what a `reign`, a `clerk` or a `shelf` was, and `witness`, `tally`, `roster` and `pace` each named three or four things.
- **`replica`** had consensus, recovery, the data folder, restores and the real host in one package of 6,009 lines. Its `Config` had 21 methods, since it also stood for the folder and for a restore.
- **`api`** had every handler on one type, in 6,142 lines. The handler of a report could reach the table of calls under way, and the pool's signing key.

The aim was to change no behaviour, stored byte, message or metric.

## The names

Older entries use the old ones.

| Package | Was | Is |
|---|---|---|
| `coordinator` | `reign`, `tenure`, `watch`, `load` | `cellRunner`, `cellContext`, `stallWatch`, `pendingCrate` |
| `ledger` | `clerk`, `tally`, `shelf` | `commonState`, `blockCount`, `chunkIndex` |
| `ledger`, `keeper` | `Witness`, `Word` | `Attestation`, `WorkHash` |
| `ledger`, `trust` | a recheck's witnesses | its fresh votes |
| `trust` | `Roster` | `MachineSet` |
| `dispatch` | `roster`, `pace`, `habits` | `agentSet`, `throttle`, `fleetTiming` |
| `objects` | `Shelf`, spared, `Pace` | `Backend`, exempt, `AdaptiveTimeout` |
| `gateway` | `pace`, `tenure`, `depot` | `lagMeter`, `holderID`, `parcelTable` |
| `agent` | `thrift` | `downloadBudget` |
| `replica` | `office`, `Reign`, `tally`, a witness, stillborn | `leaderState`, `TermSpan`, `Counters`, diverged, `foundingFailed` |

Each of the four shared words keeps the meaning that its field gives it. A *witness* keeps receipts, as in a transparency log. A *tally* counts votes, a *roster* lists a group's members, and a *pacer* slows a sender.

Some old names travel, and so stay. Keepers' tasks go by gob, which matches fields by name and ignores those that it does not know. Renaming `Word`, `WordOnly`, `Spare` or `Spared` would compile, and a keeper
of the last release would then read zeros. The JSON keys `reigns` and `witness` stay too, and so does the file `tally.v1`.

## The cuts that were weighed

| Option | Verdict |
|---|---|
| Embedded types in one package, as [in the ledger](parts-of-the-ledger.md) | The ledger's parts share private records. Most of these parts do not, so a package costs little, and the compiler then guards its fields. |
| `replica` in four, as consensus, recovery, storage and transport | Consensus and recovery call each other at every step (see below). An interface between them would be the node's fields under other names. |
| **From `replica`, each part that has state of its own and need not know the node** | Chosen. |
| The host stays in `replica`, and the node moves down | It spares callers one import. But most of them use only `Machine`, `Log` and `Status`, which belong to the node. |
| From `api`, only what is pure: receipts, limits, forecasts and findings | It would leave nearly all the handlers on one type. |
| `api` in two, for analysts and for operators | The analysts' half would have 3,000 lines, and all the state for uploads beside all that for downloads. |
| **`api` as a gate, and a package for each group of handlers** | Chosen. A list of who uses which field showed that, apart from the node, the file store, the limits, the options and one lock, each had one group of users. |

None of the losers was built.

## What came of it

Lines are without tests.

| | Before | After |
|---|---|---|
| Lines in `replica` itself | 6,009 | 3,473 |
| Lines in the 13 packages that came out of it | | 3,367, of which the largest has 454 |
| Methods of `Node` | 196 | 174 |
| Fields of `Node` | 55 | 49 |
| Methods of `Config` | 21 | 3 |
| Lines in `api` itself | 6,142 | 240 |
| Lines in its 15 new packages | | 6,524, of which the largest has 959 |
| Methods of the API's largest type | 152 | 41 (`operator.Server`) |

So the two trees grew by 14% and 10%, mostly in imports, constructors and comments on what is now exported.

Three cuts gained more than their lines.

- **`replica/apply`.** Five fields of the node belonged to the machine's runner, which wrote them through a pointer back to the node. They are now private to it. It reaches the node by three callbacks, and answers each batch with a value.
- **`replica/host`.** That the node has no goroutines or sockets was only a habit. `TestAReplicaNeedsNoHost` now checks it.
- **`replica/fitness` and `election`.** Their limits could be tested only on real hosts, by waiting for them. Now a test runs an hour of ticks in under a millisecond.

The API had one lock for edits of accounts and of jobs' settings. It is now two, since the two store different records.

## What would not come apart

**Consensus and recovery.** `Node` lost only 22 methods. Whether a disk may vote is asked of every Raft message, and Raft's own messages are evidence against a disk. To give a disk up is to leave Raft,
end the leadership, answer its requests and queue a write, all under one lock and in that order. The evidence and the timers could move out, but these decisions could not. The package's comment gives an order in which to read them.

**The tests of `replica`.** They run real hosts and also look into the nodes. Package `host` imports `replica`, so tests inside `replica` cannot import it. One small file outside the package hands the host in.
That is roundabout, but the tests which guarded the split kept their bodies.

**The dispatcher,** with 319 methods, was not tried. Its rules all read the same leases, tasks and agents on the leader's hottest path. Its comment has a map of its files, as those of `coordinator` and `ledger` now do.

## How we know that nothing changed

- The pool simulator gave the same trace, byte for byte, before and after each cut of `replica`: 600 seeds for the first, and 1,500 for the second. One more draw of a random number would have changed the ids in it.
  In those 1,500 no leader gave way for a stalled disk or for failing work. The tests on real hosts cover both.
- The strings and numbers in the code were counted before and after the two large splits. In `api` none differed. In `replica` no string did, and the numbers gained six zeros and one copied size of a read.
- The long tests of both packages pass, and so does the upgrade from the last release in mid-job.
- 400 seeds of the log alone took 8.4, 6.3 and 9.4 CPU-seconds before the first cut, and 7.6, 7.7 and 9.2 after it, on a busy machine. That rules out only a large cost.

A search for dead code found one function in the servers, `HasStore`. A search for repeated lines found only lists of imports, and switches and structs of the same shape.

The commits are 66ddc7ed (names), 177b2166 and baea3e40 (`replica`), a6f90474 (`api`) and 0a7366cb (comments). The code that each replaced is in its parent.
