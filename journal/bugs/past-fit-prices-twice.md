# Floods past a fit were priced twice

A tester, which was a model, found it in [the fix](bounded-fit-cuts-the-range.md) that caused it. A 1,000-year loss's range ended at 2,355,193, for a town worth 2,000,000.

**Cause.** The fix added all that its floods cost beyond the first, though the rarest years go a little past that one.

**Fix.** A return period takes the larger of the years' loss and those floods'. The average takes off what the years have already priced past the first flood. Until it did, a town whose floor lay in that short stretch had an expected loss of 1,736, for 827.

**Tests.** `TestARangePastItsFitEndsAtTheTownsValue` and `TestTheExpectedLossPricesNoFloodPastAFitTwice`.
