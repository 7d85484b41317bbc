# A bounded fit cut the range short

A tester, which was a model, found it. With a sea's GEV of shape 0.2, the 1,000-year loss's range ended at 4,261, for 165,000. The expected loss was a third too low.

**Cause.** A refit only weighs the simulated years anew, and those end where the fit does. Many refits go further.

**Fix.** If one refit in twenty passes the years' end once in 5,000 years, each scenario solves eight larger floods for that gauge. Each refit adds what they cost beyond the first, by its own chances. They are priced roughly, with the other peaks and the levees' strengths at their medians.

Withholding the range was the other option. It would have taken it from many ordinary tide gauges.

**Test.** `TestARangeGoesOnPastTheEndOfItsFit`.
