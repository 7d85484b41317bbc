# Two restores share a generation

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](timeline.md).

**How it shows.** If no running node remembers the first of two restores, a gateway that saw the first refuses the second until an operator steps in.

**Cause.** A restore takes the next generation after the last that any node tells it of, so both can get the same.

**A fix to try.** Note the last generation beside the operator's config too.

**Test.** `scenarios/known-bug-two-restores-share-a-generation.py` is expected to fail.
