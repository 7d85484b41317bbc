# Old copies bring back a token

This bug is fixed.

**Found by** a tester, a model, on real processes.

**How it showed.** An analyst was revoked, and the coordinators went back to copies of their data folders from before that. `recover` said that they had had later writes, and the operator gave those up with `--lost`. If every gateway and keeper had lost its notes too, the revoked token worked until a client showed a later receipt.

**Cause.** [Copies keep their epoch and their rights](../no-guess-of-history.md), and leave it to a witness to halt the pool. Unlike in [a whole host's rollback](rollback-undoes-revocation.md), the coordinator here knew of the loss.

**The first fix.** A copy that was behind its tally no longer counted towards the majority that goes on. With a majority of those `recover` refused, whatever `--lost` said, and asked for a restore, which ends every right.

**What failed.** A tester got the token back with one such copy beside two whole hosts of the same age, so `recover` next required a copy that held more than the old one. On real processes, hosts that were one account newer passed that. The old copy did not even count as known to be old, once a peer had found it so. An empty or damaged disk never did.

**The cause of that** was that a tally said only that its log had gone further, and not how far. It now has the log's last entry. One of the copies that go on must reach that, as an election ranks logs, for every coordinator that answers, whatever its disk holds now. A tally of release 0.7.0 has no such entry, so a copy that is behind one needs a restore.

**That failed once more, by timing.** The coordinator that knew had just been started, and was named in `--lost`. `recover` did not wait for such a host, found it silent, and took the operator's word. It began to listen 80 ms later. I had counted a silent witness under [the limit](rollback-undoes-revocation.md), wrongly: that proof is for a pool which cannot tell that anything has happened, and these copies know what they are.

So I next required each voter's log or its tally. Two more ways were left, and both showed on real processes.

- A tester froze and copied two hosts just before the revocation, too late for the third's marks to find them old. The third had the longest log, so all went on. But the two then elected one of themselves, in 3 of 6 runs. I had seen this case, and wrongly taken the marks to cover it.
- A pool ran on earlier copies and ended a token. Its emptied disk's tally then ranked below the newer disks, like an outvoted tail. `scenarios/most-newer-disks-do-not-resume.py` had passed only because its restarts raise the term.

**What holds now.** Copies go on only if every voter has a sound log, and no two logs have forked. A voter that is silent, empty, damaged or behind its tally cannot be given up: the pool then needs a restore, which ends every right. So a slow start can only cause a refusal. Fewer than a majority of the shorter logs get the operator's word, and the rest rejoin. Any leader therefore needs the vote of a longest log.

What is left of the limit is this. No evidence exists if every coordinator that logged a revocation has gone back with its tally. A tally goes back in a power cut too, by the counts that the system had not yet written. A host without a vote in any copy can still be given up, since [a spare that never ran](moved-pool-waits-for-a-spare.md) looks the same as one that joined later. `recover` first waits 10 s for it, even if it is named.

| Option | Why not |
|---|---|
| Note the last entry that is known to be committed | A follower learns that later, so it would miss a revocation that was the last write. |
| Only wait longer for a voter that is named as lost | A slower start would bring the token back again. |
| Have the tally say which history it is of | That is one more rule, to spare a restore to a pool that has both moved and lost a disk. |
| Refuse unless most logs are the longest | A pool that stops in mid-write would need a restore for a plain move. |
| Have the copies store what their peers' tallies say | That is missing whenever the witness is down from the start. |
| End the rights whenever later writes are given up | The operator's word must be stored until a leader has logged that. It would be a second kind of restore. |
| Halt the pool whenever later writes are given up | It must be stored too, and `pool new-epoch` ends only the tokens that a surviving list lacks. |

**Cost.** Newer disks can be behind their tallies too, if earlier copies of the whole hosts have run in their place. Putting back only those disks now takes a restore. That was first held against this fix, wrongly: the pool that ran meanwhile may have ended a token as well. The same holds for two newer hosts beside the emptied third, and for any move in which one coordinator's disk is lost.

**Test.** `scenarios/old-copies-bring-back-a-token.py`, `scenarios/slightly-newer-hosts-bring-back-a-token.py`, `scenarios/silent-host-brings-back-a-token.py`, and in `internal/recovery` the tests `TestNoWordLetsCopiesGoOn...`, `TestMostVotersGoOnButNeverMostWithShortLogs` and `TestSilenceOfVotersNeverLetsCopiesGoOnThatTheirAnswersWouldStop`. Two scenarios that need a pool on old copies now put the tallies back too, and `scenarios/newer-disks-alone-need-a-restore.py` pays the cost above. So does `scenarios/most-newer-disks-do-not-resume.py`, which used to require that its copies go on. It now revokes a token in the pool that runs meanwhile, and requires that this stays ended.
