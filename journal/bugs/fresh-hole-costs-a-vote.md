# Fresh hole costs a vote

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](../damage-keeps-its-vote.md).

**How it shows.** Damage in the last ten seconds of a coordinator's log costs its vote, so the pool stops if another is down.

**Cause.** A hole that may have held a promise ends the member's vote, and nothing fetches those entries from a peer.

**A fix to try.** Fetch the entries again.

**Test.** `TestKnownBug_fresh_hole_costs_a_vote`, in `internal/replica`, is expected to fail.

**What was tried.** The member took a peer's checkpoint that its log holds, and voted as one with a broken store does. A test of damaged logs then failed, and the pool simulator had not yet tried it, so it was left out.
