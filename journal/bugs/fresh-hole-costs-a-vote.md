# Fresh hole costs a vote

Part of this bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](../damage-keeps-its-vote.md).

**How it showed.** Damage in the last ten seconds of a coordinator's log cost its vote, so the pool stopped if another was down.

**Cause.** The store lacks those entries, so Raft has no committed entry and no roster to start from.

**Fix** (`replica/hole.go`). If the log's end and its state are sound, and the others can elect nobody for 2 s, the member borrows a fellow's checkpoint that its log holds, or that lies past its end. It then votes as one with a broken store does. It never takes one from before the hole: the hole may then hold the only copy of a confirmed write that is up.

A tester, a model, found that the first version also did so if the store was ahead of the log's end. That is the only sign that a log of release 0.7.0 was cut between two writes, and the member voted without five confirmed ones. The store must now lie before the hole (`TestAHoleExcusesNoLogThatEndsBeforeItsStore`).

In the simulator, links are cut, the power fails, and a bare majority comes back with such a hole in one log. Of 2,718 such pools 2,244 served, where none of 186 had before, and none lost a write (`go test ./internal/lab/poolsim -run BridgesAHole -holes 3000`). A build that took any checkpoint lost one within 25 seeds.

| Option | Why not |
|---|---|
| Borrow a checkpoint at once | This was tried first. It changes what every such start does, where a rejoin is well tried, and a test of damaged logs failed. |
| Fetch the entries again | It needs a new stream, and a log that is rewritten in one step. It would also bridge entries that the fellow holds, but does not know to be committed. |

**What stays.** Those entries, and damage to the last batch or to the newest file's header, which leaves the member's vote and its log's end in doubt. Second copies of both would mend that, at one more sync for each write.

**Tests.** `TestAFreshHoleCostsNoVoteThatTheOthersNeed` in `internal/replica`, and `TestAMemberThatBridgesAHoleInItsLogLosesNoWrite` in `internal/lab/poolsim`. `TestKnownBug_fresh_hole_costs_a_vote` now damages the header, and is expected to fail.
