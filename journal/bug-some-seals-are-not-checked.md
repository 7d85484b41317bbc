# Some seals rest on what nobody has checked

The project's own work found four gaps: see [keepers](keepers.md) and [results-on-results](results-on-results.md). One is closed as far as this release can close it, and three stay open.

## A half-upgraded pool: fixed

**How it showed.** Beside a coordinator of 0.3.0 the ledger keeps no hash of a sum. A page that changed after its keepers had agreed was sealed, then or after the upgrade.

**Fix** (`coordinator/unwitnessed.go`). Under those rules the leader has each page added up again from the voted values before the seal, and the root's keepers check the stored pages against that.
Merged values cannot be checked so, as their parts are gone, so such a job waits and says why. When the rules rise, every sum without a hash is dropped and made again.
If only the leader is upgraded it computes twice itself, as a lone coordinator does. What a leader of 0.3.0 signs, no later release can prevent. Nor does any ledger check the last command under those rules.

We first held every seal until the rules had risen. `TestAPoolOfEachReleaseIsUpgradedInMidJob` rightly refused that.

**Cost.** Small values are added up twice as often during such an upgrade. A job of large values that 0.3.0 began runs its merged shards once more.

**Tests.** `TestASumThatWentWrongInAHalfUpgradedPoolIsNotSealed` and `TestMapsThatWereMergedInAHalfUpgradedPoolAreMadeAgain`.

## Two keepers with one mistake: open

Asking the third keeper too gains nothing. The pool then sees two words against one, exactly as when one keeper is faulty. If the two win, the mistake is sealed. If any dissent blocks the seal, one faulty server stops every job, which the manual rules out.
More keepers only move the number. No code was tried. A replay shows such a seal.

## Jobs past 3 million blocks: open

We measured what keeping all votes would take, on one sealed job of 262,144 blocks with three votes each: 99 bytes of store for each block, and 2.2 µs to read it back on a busy machine.
At 20,000 votes a second that is over 50 GB a day, in every store and snapshot. Leaving old votes on disk does not help: every machine votes in every large job, so each catch would read all of them back, at about a second each under the ledger's lock.
A cure needs votes in objects, a search outside the log, and rechecks of single pages. That was not built.

## A script that does not name its sources: open

A script may turn a result into a seed, an argument or a file by any function. Its requests are then those of a script that read a result and used something else, so the pool cannot tell the two apart.
To tie each job to all that its analyst has read would let one dispute fail all their later jobs, the advised resubmission too. No code was tried. The commands, the Go client's job files and flood studies name their sources.

`TestKnownBug_some_seals_are_not_checked` shows the three, in `internal/pool` and `internal/keeper`.
