# Rechecks that wait stop the search of all archives

**Found by** the tester of [the archive](some-seals-are-not-checked.md). 0.4.0 rechecked no old job at all.

**How it showed.** The only vouched machine was banned, so the rechecks of 760 archived vouched jobs waited. Three faulty machines were then banned.
An ordinary archived job that they had sealed wrong got no run, `check-seal` said that it stands, and `doctor` saw nothing. A new vouched machine ended the wait, and the job was disputed within 5 s.

**Cause.** `hasRoomToRecall` counted recalled jobs that nobody could recheck, and the search did not pass a job for which there was no room. `check-seal` knew only of blocks that had been recalled.

**Fix.**

- The search passes over a job without room, and comes back to it. A job that it has begun is finished, or its first blocks could be recalled for ever.
- When the room is full, a job is still let in while under a sixteenth of the room is taken by jobs that need no more than it does: in vouching, strictness, group, memory and disk.
- `check-seal` reads the archives of the job and of its sources itself, in steps (`ledger/doubt.go`). So it shows a recheck that is owed, wherever the search is. It does so too while a remembered job's recount is yet to come.
- `doctor` warns of jobs that were passed over.

**Cost.** Recalled blocks can pass their room by one job, and by a sixteenth for each kind of job that waits. `check-seal` reads an old job's whole archive if anyone has been caught or banned since it was last recalled.
Until the blocks are recalled, its count of shards can be too low. As for any recheck, the state is still `stands`, with `rechecking` beside it.

**Tests.** The first four in `internal/pool/recall_test.go`. `FuzzArchives` now asks at every tick that a wrong job with a banned backer is in doubt or disputed.
