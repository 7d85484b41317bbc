# Some seals rest on what nobody has checked

The project's own work found four gaps: see [keepers](../keepers.md) and [results-on-results](../results-on-results.md). Two are closed as far as this release can close them, and two stay open.

## A half-upgraded pool: fixed

**How it showed.** Beside a coordinator of 0.3.0 the ledger keeps no hash of a sum. A page that changed after its keepers had agreed was sealed, then or after the upgrade.

**Fix** (`coordinator/unwitnessed.go`). Under those rules the leader has each page added up again from the voted values before the seal, and the root's keepers check the stored pages against that.
Merged values cannot be checked so, as their parts are gone, so such a job waits and says why. When the rules rise, every sum without a hash is dropped and made again.
If only the leader is upgraded it computes twice itself, as a lone coordinator does. What a leader of 0.3.0 signs, no later release can prevent. Nor does any ledger check the last command under those rules.

We first held every seal until the rules had risen. `TestAPoolOfARecentReleaseIsUpgradedInMidJob` rightly refused that.

**Cost.** Small values are added up twice as often during such an upgrade. A job of large values that 0.3.0 began runs its merged shards once more.

**Tests.** `TestASumThatWentWrongInAHalfUpgradedPoolIsNotSealed` and `TestMapsThatWereMergedInAHalfUpgradedPoolAreMadeAgain`.

## Jobs past 3 million blocks: fixed

**How it showed.** Three liars sealed a job, and newer jobs took the room for its votes. When the liars were banned, nothing ran again, and `check-seal` said that it stands. A fleet of 40,000 with shards of a minute fills that room in about three hours.

**What would not do.** All votes take about 100 bytes of store for each block. Every machine votes in every large job, so each catch would read all of them back under the ledger's lock.

**Fix** (`ledger/archive.go`, `ledger/recall.go`). Before a job's votes are dropped, each block's backers and eight bytes of its hash go into an archive in the store, in steps.
After a catch or a ban the leader searches the archives outside the log, a little at each tick, and logs the blocks that it finds. The job comes back with those blocks alone, and they are rechecked as any others.
A deleted job that others rest on is archived too.

The pool simulator, which now archives on some seeds, found one fault in the first version: an answer that was sent again long after it had been counted passed for a new vote on a recalled block.

**Cost.** One more command in the log. On a job of 1,048,576 blocks and 40,000 workers, the archive took 18 bytes for each block where the votes took 101, and 1.9 s to write, in steps of up to 28 ms. It stays until the job is deleted, so the fleet above adds about 400 MB a day.
The search reads about 8,000 blocks at each tick, so a long past takes minutes or hours. `check-seal` [does not wait for it](waiting-rechecks-stop-archive-search.md). A recalled block takes a whole quorum, where a remembered one takes one vote.
A deleted job's files stay for as long as another job rests on it. Votes that an earlier release dropped are gone.

**Tests.** `recheck-from-archive.txt`, `archive-gains-backers.txt`, `TestAnArchiveIsSmallAndGoesWithItsJob`, and `FuzzArchives`, in which leaders change and workers are banned at any moment.
On real processes, a wrong job was disputed 5 s after a ban, behind 400 newer jobs of 4,000 shards and a restart of the pool.

## Two keepers with one mistake: open

Asking the third keeper too gains nothing. The pool then sees two words against one, exactly as when one keeper is faulty. If the two win, the mistake is sealed. If any dissent blocks the seal, one faulty server stops every job, which the manual rules out.
More keepers only move the number. So no rule can both refuse two keepers' mistake and go on past one keeper's: the words that it hears are the same.

We built the second rule for 0.7.0, in `keeper.Agree`. The known bug's test then passed, but `TestAValueIsMadeOnlyIfTwoRunsAgree` failed, which has one faulty keeper overruled. It would also take half as much adding up again. We undid it.
A dissent that only marks the seal would be a warning, and would mark every right seal beside one faulty server. A replay shows such a seal.

## A script that does not name its sources: open

A script may turn a result into a seed, an argument or a file by any function. Its requests are then those of a script that read a result and used something else, so the pool cannot tell the two apart.
To tie each job to all that its analyst has read would let one dispute fail all their later jobs, the advised resubmission too. No code was tried. The commands, the Go client's job files and flood studies name their sources, but for [a screened study](screened-study-shares-no-dispute.md).

`TestKnownBug_some_seals_are_not_checked` shows the two, in `internal/pool` and `internal/keeper`.
