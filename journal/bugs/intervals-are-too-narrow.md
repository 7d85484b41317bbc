# Intervals are too narrow

**Found by** a reviewer, a model, in reading [an earlier record](correlated-peaks-narrow-the-range.md).

**How it showed.** A study of only a few hundred years or fewer can state too narrow a range for its loss.

**Cause.** The range's ends rest on few years, and their own error is not added. The 95% interval of a nearly dry site also [held in only 90% of seeds](../flood-weighted-years.md), which the test does not show.

**Fix.** Each end of a range moves out by the figure's 95% margin, in proportion if the end is the larger. Fast mode takes its rare years' margin if that is smaller. Full mode takes that under the top end's own refit if it is larger.

**Cost.** Every range is wider by about its margin of sampling.

**Tests.** `TestFewYearsDoNotNarrowTheRange`, and [the test of coverage](../flood-errors.md), which has a nearly dry site.
