# A rolled-back device brought back a revoked token

**Found** by earlier work on recovery, and shown by the tester of known limits.

**How it showed.** With one coordinator down, another's device went back to a snapshot. The two resumed without a revocation and a ban. When the third returned it exited, and the pool had no leader and gave no reason.

**Cause.** Only jobs had receipts, and a client kept only its last. A coordinator whose log contradicted the leader's stopped.

**Fix.** The answer to every change has a receipt for the newest entry of the audit log: its index and time. The client keeps that one, that of the newest seal, and that of the last job it asked about. So the operator's next call halts a pool that has lost a revocation. That alone did not pass the script: a halted pool still gave the banned machine work, and called it sound. Now it sends all agents away, explains only machines that are banned, and takes bans, so that they can be repeated before the halt ends.

A coordinator that contradicts its leader now stays up as a witness, and keeps its disk. A leader that hears it halts the pool. If there is no leader, gateways pass on what each coordinator waits for.

A receipt for the log's own index was rejected. The rolled-back pool soon passes that index, and it would halt pools that had lost nothing that a client could see.

A later fix gave each coordinator [a tally beside its keys](rsync-copy-keeps-its-vote.md). A data folder whose device has gone back is now found out at its start, and does not vote.

That left a whole host that goes back: the revoked token worked until that operator called. So gateways and keepers are now witnesses. Each holds a request open at the leader, gets the receipt for a change within a few hundredths of a second, and stores it in `founded.v1` within a second. A gateway shows it to each new leader before it follows that one, so the pool has halted before the first request or agent comes through it.

Three rules keep this from stopping a sound pool. Only the pool can sign a receipt. A receipt of a later epoch is ignored, since it may come from a restore drill. A halted pool gives none out, so the newer disks can be put back.

**What stays, and why no fix is possible.** Take coordinators A, B and C, and two runs.

1. All are switched off at time T. Later B and C start.
2. At T, C is switched off, and B's whole host is copied. A and B confirm a write, and are switched off with every gateway and keeper that saw it. B's host is put back. B and C start.

B and C have the same bytes in both runs, and so has every node that they can reach. So any program does the same in both. In the first it must serve, since the pool promises to go on with a majority. In the second it then lacks the write. Waiting for A would only turn each crash of one coordinator at a restart into an outage. Clocks do not help, since both runs can have the same times. Nor does a bucket, which a pool need not have.

The second run has two faulty coordinators of three, which is more than the pool promises to survive. It ends as soon as any evidence comes back: A, a gateway or keeper, or a client's receipt each halt the pool. Votes and seals are not in the audit log, so only A or an analyst's receipt shows their loss.

**A second reader's verdict.** Another model checked this proof, and found it sound. Even a message from A before it stops cannot help, since both runs may end in a power cut. But the proof needs every node that saw the write to be down, and the code also failed in four cases where one was up. Those are fixed:

- A gateway that was killed within a second of a revocation had not stored its receipt. The answer to a revocation now waits for that.
- A gateway followed a leader that took over 3 s to look at its receipt. It now waits for the answer.
- A gateway had [no receipt from a restarted leader, or only one of a retired key](new-keys-void-a-gateways-receipt.md).
- After the halt, `pool new-epoch` let the token work again. The pool now [repeats the revocation](restore-revives-revoked-tokens.md).

A bucket's marks can also show a later state. They halt nothing, since the floor rises at each start, when nothing that a client saw need have been written.

**Cost.** A request has up to three signatures checked instead of one, and one read of the store. Clients keep two more small files. A gateway makes one request more before it follows a new leader, and two a second while nothing changes. A pool that is started on earlier copies halts at once.

**Test.** `TestARevokedTokenNeverWorksThroughAGatewayThatSawItsRevocation` and `TestACoordinatorThatComesBackWithLostWritesHaltsThePool` in `internal/node`, `TestReceiptsCoverRevocationsAndOutliveNewKeys` in `internal/api`, `TestAWitnessOfLostWritesStaysAndSaysSo` in `internal/replica`, `TestHaltedPoolSendsAgentsAwayWithTheirAnswersAndTakesBans` in `internal/coordinator`, and `TestAskingAboutAnOlderJobKeepsTheReceiptOfTheNewestSeal` in `client`. `TestKnownBug_rollback_undoes_revocation`, in `internal/replica`, fails on what stays.
