# Worst year reads high

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-worst-year-has-too-small-an-error.md).

**How it shows.** A study of 100 years gives its worst year as the 100-year loss, which is too high on average, and likewise for other lengths.

**Cause.** The figure is that of the ORD tables, and the worst year lies anywhere beyond the period.

**A fix to try.** Take the headline's figure from the weighted rare years.

**Test.** `TestKnownBug_worst_year_reads_high`, in `models/flood`, is expected to fail.
