# Old copies bring back a token

This bug is fixed.

**Found by** a tester, a model, on real processes.

**How it showed.** An analyst was revoked, and the coordinators went back to copies of their data folders from before that. `recover` said that they had had later writes, and the operator gave those up with `--lost`. If every gateway and keeper had lost its notes too, the revoked token worked until a client showed a later receipt.

**Cause.** [Copies keep their epoch and their rights](../no-guess-of-history.md), and leave it to a witness to halt the pool. Unlike in [a whole host's rollback](rollback-undoes-revocation.md), the coordinator here knew of the loss.

**Fix.** A copy that is behind its tally no longer counts towards the majority that goes on. A minority of those rejoins. With a majority of them `recover` refuses, whatever `--lost` says, and asks for a restore, which ends every right.

**What failed.** A tester got the token back with one such copy beside two whole hosts of the same age, so `recover` next required a copy that held more than the old one. On real processes, hosts that were one account newer passed that. The old copy did not even count as known to be old, once a peer had found it so. An empty or damaged disk never did.

**The cause of that** was that a tally said only that its log had gone further, and not how far. It now has the log's last entry. One of the copies that go on must reach that, as an election ranks logs, for every coordinator that answers, whatever its disk holds now. A tally of release 0.7.0 has no such entry, so a copy that is behind one needs a restore.

**That failed once more, by timing.** The coordinator that knew had just been started, and was named in `--lost`. `recover` did not wait for such a host, found it silent, and took the operator's word. It began to listen 80 ms later. I had counted a silent witness under [the limit](rollback-undoes-revocation.md), wrongly: that proof is for a pool which cannot tell that anything has happened, and these copies know what they are.

So the guess is gone. Copies go on only if every voter shows how far its log has come, by a sound log or by its tally. One that is silent, or was set up afresh, cannot be given up, and the pool then needs a restore, which ends every right. Silence of a voter can now only refuse.

What is left of the limit is this. No evidence exists if every coordinator that logged a revocation has gone back with its tally, or has lost both its disk and, in a power cut, its tally's last unsynced counts. A host without a vote in any copy can still be given up, since [a spare that never ran](moved-pool-waits-for-a-spare.md) looks the same as one that joined later. `recover` first waits 10 s for it, even if it is named.

| Option | Why not |
|---|---|
| Note the last entry that is known to be committed | A follower learns that later, so it would miss a revocation that was the last write. |
| Only wait longer for a voter that is named as lost | A slower start would bring the token back again. |
| Have the copies store what their peers' tallies say | That is missing whenever the witness is down from the start. |
| End the rights whenever later writes are given up | The operator's word must be stored until a leader has logged that. It would be a second kind of restore. |
| Halt the pool whenever later writes are given up | It must be stored too, and `pool new-epoch` ends only the tokens that a surviving list lacks. |

**Cost.** Newer disks can be behind their tallies too, if earlier copies of the whole hosts have run in their place. Putting back only those disks now takes a restore. That was first held against this fix, wrongly: the pool that ran meanwhile may have ended a token as well. The same holds for two newer hosts beside the emptied third, for a lost disk whose last entry no other coordinator got, and for a move of two hosts whose third is gone for good.

**Test.** `scenarios/old-copies-bring-back-a-token.py`, `scenarios/slightly-newer-hosts-bring-back-a-token.py`, `scenarios/silent-host-brings-back-a-token.py`, and in `internal/recovery` the tests `TestNoWordLetsCopiesGoOn...` and `TestSilenceOfVotersNeverLetsCopiesGoOnThatTheirAnswersWouldStop`. Two scenarios that need a pool on old copies now put the tallies back too, and `scenarios/newer-disks-alone-need-a-restore.py` pays the cost above. So does `scenarios/most-newer-disks-do-not-resume.py`, which used to require that its copies go on. It now revokes a token in the pool that runs meanwhile, and requires that this stays ended.
