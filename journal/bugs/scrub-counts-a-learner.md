# The store's check took a learner for a voter

**Found by** a tester, a model, in trying [the fix for a pool with one coordinator down](scrub-stops-pool-with-one-down.md).

**How it showed.** One coordinator's new disk was still catching up. Another found a flipped bit in a file that its open store never reads, and gave up its vote. The pool stopped.

**Cause.** Any peer with a sound disk counted, though a learner has no vote yet.

**Fix** (`replica/scrub.go`). A peer counts only if its disk is the one that votes.

**Cost.** None. Two of three that find damage at the same moment can still both give up their votes, which is more faults than the pool promises to survive.

**Test.** `scenarios/scrub-counts-a-learner.py` failed without the fix.
