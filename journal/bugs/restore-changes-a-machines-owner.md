# A restore gave a machine another owner

The tester of the edges found this. Alice's second machine joined after a backup, and then took a group's invitation. After the restore it came back as the group's, and two people sealed a `strict` job.

**Cause.** An agent keeps a proof of its invitation, for a pool that has forgotten it. Every later invitation replaced that proof.

**Fix.** The proof is replaced only if the pool names another owner than before, which shows that this invitation has enrolled the machine afresh.

**Cost.** After a restore, a machine must again join a group that it joined after the backup. An agent that took a second invitation under 0.4.0 has already lost its first proof.

**Test.** `TestALaterInvitationDoesNotReplaceTheProofOfTheFirst` in `internal/agent/volunteer`.
