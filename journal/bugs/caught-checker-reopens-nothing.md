# Caught checker reopens nothing

**Found by** a reviewer, a model, in reading [an earlier record](../third-votes.md).

**How it showed.** A sealed shard still counts as checked after the machine that checked it is caught or banned.

**Cause.** A check that agrees is logged only as a bit for its page, with no name.

**Fix** (`ledger/checkers.go`). From version 6 of the rules, each block names its third voter. That worker's catch or ban has the page owed again, and only its own blocks are run. In an archive it is one more backer, so its catch has the block recalled.
The checker is kept apart from the votes, since as one of them it would change who may be drawn in a recheck.

**Cost.** About 25 bytes of log for each third vote, and each checked page is written once more. The count of shards on two votes can now rise, by whole pages.

Checks of release 0.6.0 name nobody. The sample and fourth votes [were mended later](sample-can-fall-short.md).

**Test.** The transcripts `checker-is-banned.txt`, `checker-is-banned-early.txt` and `checker-is-banned-in-archive.txt`.
