# Old copies bring back a token

This bug is fixed.

**Found by** a tester, a model, on real processes.

**How it showed.** An analyst was revoked, and the coordinators went back to copies of their data folders from before that. `recover` said that they had had later writes, and the operator gave those up with `--lost`. If every gateway and keeper had lost its notes too, the revoked token worked until a client showed a later receipt.

**Cause.** [Copies keep their epoch and their rights](../no-guess-of-history.md), and leave it to a witness to halt the pool. Unlike in [a whole host's rollback](rollback-undoes-revocation.md), the coordinator here knew of the loss.

**Fix.** A copy that is behind its tally no longer counts towards the majority that goes on. A minority of those rejoins. With a majority of them `recover` refuses, whatever `--lost` says, and asks for a restore, which ends every right. It also refuses if no other copy holds more than the old one: a tester got the token back with one such copy beside two whole hosts of the same age.

| Option | Why not |
|---|---|
| End the rights whenever later writes are given up | The operator's word must be stored until a leader has logged that. It would be a second kind of restore. |
| Halt the pool whenever later writes are given up | It must be stored too, and `pool new-epoch` ends only the tokens that a surviving list lacks. |

**Cost.** Newer disks can be behind their tallies too, if earlier copies of the whole hosts have run in their place. Putting back only those disks now takes a restore. That was first held against this fix, wrongly: the pool that ran meanwhile may have ended a token as well.

**Test.** `scenarios/old-copies-bring-back-a-token.py` and `TestNoWordLetsCopiesGoOnThatAreKnownToBeOld`. Two scenarios that need a pool on old copies now put the tallies back too, and `scenarios/newer-disks-alone-need-a-restore.py` pays the cost above.
