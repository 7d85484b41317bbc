# Floods past a fit were priced twice

A tester, which was a model, found it in [the fix](bug-bounded-fit-cuts-the-range.md) that caused it. A 1,000-year loss's range ended at 2,355,193, for a town worth 2,000,000.

**Cause.** The fix added all that its floods cost beyond the first, though the rarest years go a little past that one.

**Fix.** A return period takes the larger of the years' loss and those floods'. The average still counts that short stretch twice, for the rare years that pass it.

**Test.** `TestARangePastItsFitEndsAtTheTownsValue`.
