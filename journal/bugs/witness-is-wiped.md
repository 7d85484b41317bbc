# The coordinator that came back with lost writes was overwritten

**Found** by a tester, a model, who tried to break the fix of [rollback-undoes-revocation](rollback-undoes-revocation.md).

**How it showed.** A snapshot lost a sealed job, and the two coordinators went on. When the third came back with the only copy, it took the leader's snapshot, and `doctor` was content. If both histories had used the same term, the minority was wiped as one whose state differs.

**Cause.** A fork was seen only in appended entries, and only by their terms.

**Fix.** [The tally](rsync-copy-keeps-its-vote.md) stops the tester's script before the fork, but not a snapshot of the whole host. So each checkpoint now lists the last 128 reigns: where a term's entries began, and a checksum of its first command, which has a date. Hellos and snapshots carry that list. Members whose lists have forked exchange no Raft messages and compare no digests. One that hears a forked leader, or is offered a forked snapshot, becomes a witness, whatever else is against its disk.

If nobody leads, the witness is the one whose reign was cut short at the fork, or else whose last term is lower. That is a guess, and both sides do hold confirmed writes that the other lacks. No disk is changed either way.

The peers' marks were rejected as evidence: a disk that went back passes its mark again after some restarts, and an old disk need not have lost anything.

**Cost.** Up to 5 KB in the checkpoint, and about 60 bytes in a hello. Release 0.4.0 ignores both, and a pool's lists begin at its first election after the upgrade.

**Test.** `TestAWitnessTakesNoSnapshot` and `TestHistoriesDifferOnlyIfTheyHaveForked`, in `internal/replica`. The tester's script was run with the tally put back too. It failed before the fix, and passes with and without `--same-term`.
