# Fast mode misplaces a jump

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-small-polder-gets-few-floods.md).

**How it shows.** In fast mode, the loss behind a ring dike can be about 2% off, which the stated error leaves out.

**Cause.** The flood that first tops the dike is placed only between two solved floods.

**A fix to try.** State the error from leaving out every second flood.

**Test.** `TestKnownBug_fast_mode_misplaces_a_jump`, in `models/flood`, is expected to fail.
