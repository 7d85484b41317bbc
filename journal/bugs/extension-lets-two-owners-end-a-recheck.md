# An extension or a reader let two owners end a recheck for good

**Found by** the tester of the fixes to small pools and vouched votes, also in 0.4.0.

**How it showed.** Three machines with one fault sealed a job wrong, and one was banned. After `job extend`, `check-seal` said that it stands, with no doubt. Ten sound owners joined, and no shard ran again.

**Cause.** A sealed block could be closed by two owners while another job waited for it. That settled the block for good, though only the other job needed it.

**Fix** (`ledger/closing.go`). Such a closing is now a *waiver*. It settles nothing and judges nobody, and only spares the jobs that rest on the block their wait. They share its doubt in `check-seal`, and any later dispute. A new dissent, or the loss of a backer, ends a waiver.
Blocks that have one stay open, so they no longer take up the room that a leader has for reopened blocks. With that room full, a reader of over 2,048 blocks would have waited for ever.

**Cost.** One more field in a stored closing. The source's votes stay in memory until a third owner comes. A closing that 0.4.0 stored stays as it is, since nothing says whether it came before the seal.
Two trusted owners still end the recheck of a job that is large enough to have a risk budget, as they are its ordinary quorum.

**Tests.** `recheck-outlasts-extension.txt`, `waiver-ends.txt`, `TestTwoOwnersBuildOnAJobWithMoreBlocksInDoubtThanALeaderTakesOnAtOnce`, and `scenarios/extension-lets-two-owners-end-a-recheck.py` on real processes.
