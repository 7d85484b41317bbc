# The store's check stopped a pool that had one coordinator down

**Found by** a tester, a model, in trying [the check of a store's files](removal-reads-store-from-cache.md), which caused it.

**How it showed.** One of three coordinators was down with a lost disk. A bit flipped in another's manifest, which the open store never reads. That one gave up its vote, and the pool needed a restore.

**Cause.** Whether a coordinator could be spared was judged by the seats, and not by who was up.

**Fix** (`replica/scrub.go`). Only voters that are up and fit count. The check is repeated once they are enough.

**Cost.** None.

**Test.** A test of that count failed without the fix. Now [a damaged coordinator keeps its vote](../damage-keeps-its-vote.md), and `TestAMemberWithABrokenStoreVotesButServesNobody` covers this case.
