# A rolled-back device brought back a revoked token

**Found** by earlier work on recovery, and shown by the tester of known limits.

**How it showed.** With one coordinator down, another's device went back to a snapshot. The two resumed without a revocation and a ban. When the third returned it exited, and the pool had no leader and gave no reason.

**Cause.** Only jobs had receipts, and a client kept only its last. A coordinator whose log contradicted the leader's stopped.

**Fix.** The answer to every change has a receipt for the newest entry of the audit log: its index and time. The client keeps that one, that of the newest seal, and that of the last job it asked about. So the operator's next call halts a pool that has lost a revocation. That alone did not pass the script: a halted pool still gave the banned machine work, and called it sound. Now it sends all agents away, explains only machines that are banned, and takes bans, so that they can be repeated before the halt ends.

A coordinator that contradicts its leader now stays up as a witness, and keeps its disk. A leader that hears it halts the pool. If there is no leader, gateways pass on what each coordinator waits for.

A receipt for the log's own index was rejected. The rolled-back pool soon passes that index, and it would halt pools that had lost nothing that a client could see.

A later fix gave each coordinator [a tally beside its keys](bug-rsync-copy-keeps-its-vote.md). A data folder whose device has gone back is now found out at its start, and does not vote.

**What stays.** If the whole host goes back, the revoked token works until that operator calls or the witness returns. A bare majority cannot tell a snapshot of a host from the original, and waiting for all coordinators would end fail-over.

**Cost.** A request has up to three signatures checked instead of one, and one read of the store. Clients keep two more small files.

**Test.** `TestReceiptsCoverRevocationsAndOutliveNewKeys` in `internal/api`, `TestAWitnessOfLostWritesStaysAndSaysSo` in `internal/replica`, `TestHaltedPoolSendsAgentsAwayWithTheirAnswersAndTakesBans` in `internal/coordinator`, and `TestAskingAboutAnOlderJobKeepsTheReceiptOfTheNewestSeal` in `client`. `TestKnownBug_rollback_undoes_revocation`, in `internal/replica`, fails on what stays.
