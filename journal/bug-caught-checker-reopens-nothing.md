# Caught checker reopens nothing

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](third-votes.md).

**How it shows.** A sealed shard still counts as checked after the machine that checked it is caught or banned.

**Cause.** A check that agrees is logged only as a bit for its page, with no name.

**A fix to try.** Log each page's checkers, and clear its bit when one is caught.

**Test.** `TestKnownBug_caught_checker_reopens_nothing`, in `internal/pool`, is expected to fail.
