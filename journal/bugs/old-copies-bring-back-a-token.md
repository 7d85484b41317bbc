# Old copies bring back a token

This bug is open.

**Found by** a tester, a model, on real processes.

**How it shows.** An analyst is revoked, and the coordinators go back to copies of their data folders from before that. `recover` says that they have had later writes, and the operator gives those up with `--lost`. If every gateway and keeper has lost its notes too, the revoked token works until a client shows a later receipt. A restore from the same copies would have ended it.

**Cause.** [Copies keep their epoch and their rights](../no-guess-of-history.md), and leave it to a witness to halt the pool. Unlike in [a whole host's rollback](rollback-undoes-revocation.md), the coordinator here knows of the loss, so a fix exists.

| Option | What stands in its way |
|---|---|
| Refuse such copies, so that only a restore takes them | Newer disks that are put back are behind their tallies too, and would then cost every token. |
| End the rights whenever later writes are given up | The same, and the operator's word must be stored until a leader has logged that. |
| Halt the pool whenever later writes are given up | It must be stored too, and `pool new-epoch` ends only the tokens that a surviving list lacks. |

**Until then** the manual says to restore from such copies.

**Test.** `scenarios/known-bug-old-copies-bring-back-a-token.py` is expected to fail.
