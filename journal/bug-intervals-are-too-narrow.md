# Intervals are too narrow

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-correlated-peaks-narrow-the-range.md).

**How it shows.** A study of only a few hundred years or fewer can state too narrow a range for its loss.

**Cause.** The range's ends rest on few years, and their own error is not added. The 95% interval of a nearly dry site also [held in only 90% of seeds](flood-weighted-years.md), which the test does not show.

**A fix to try.** Widen or withhold an interval that few years carry.

**Test.** `TestKnownBug_intervals_are_too_narrow`, in `models/flood`, is expected to fail.
