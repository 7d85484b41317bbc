# Worst year reads high

**Found by** a reviewer, a model, in reading [an earlier record](worst-year-has-too-small-an-error.md).

**How it showed.** A study of 100 years gives its worst year as the 100-year loss, which is too high on average, and likewise for other lengths.

**Cause.** The figure is that of the ORD tables, and the worst year lies anywhere beyond the period.

**Fix.** A period that fewer than ten years pass is read off fast mode's 500 rare years, with the error that weighted years have. Near the 100-year flood they lie as close as 3,900 ordinary years do. The rule that gave the worst year an error is gone.

**Cost.** `ept.csv` is ORD's ranking of the years by definition, so in such a study it now differs from the headline.

**Test.** `TestAShortStudysLongestPeriodHasNoBias`, which allows 2%.
