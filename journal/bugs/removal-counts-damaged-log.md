# A pool shrank to a coordinator whose log was damaged

**Found by** a tester of the operator's tools, a model, in trying [the fix for objects](removal-counts-damaged-copy.md).

**How it showed.** One bit flipped in an old frame of one coordinator's log. The other two were removed and wiped, and `doctor` was content. At its next start that one never served again, and `restore` refused its folder.

**Cause.** The log is read only at a start, and the store daily. The one that stayed read only its objects.

**Fix** (`wal/check.go`, `objects/proof.go`). It reads its log and its store too, also beside a bucket. A damaged log refuses the removal, and the message says what to do. The coordinator is not sent to rejoin for it, as that would stop a pool of two.

**Cost.** That removal waits for the reading, which is not slowed down as the daily one is.

**Test.** `TestACoordinatorIsLeftAloneOnlyOnceItsDamagedLogIsMended` failed without the fix. `TestAnOpenLogFindsEachFlipThatWouldSpoilItsNextStart` flips each byte. The tester's script passes, with and without its control. The store was at first [read from its cache](removal-reads-store-from-cache.md).

The check now [mends the log](../damage-keeps-its-vote.md), after which the removal goes on. The test is `TestACoordinatorIsLeftAloneOnlyOnceItsDamagedLogIsMended`.
