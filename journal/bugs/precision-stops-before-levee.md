# `precision` stopped before any year had topped the levee

**Found** by the model that tested flood studies. It stopped after 200 years at $72,678 ± 79, for a true $97,353.

**Cause.** The standard error came from the years' scatter alone, which says nothing of a flood that none of them met. Fast mode, and a scenario's change, had the same fault.

**Fix.** Each study also prices rare years, drawn from a wider distribution and weighted by their chance. Whatever they cost beyond the worst simulated year adds to the variance. While that is much of the error, a round has at most ten times the years of the last, since such an error falls faster than the root of the years.

**Cost.** Full mode solves 32 to 128 more floods for each scenario, or twice as many with reaches, in place of the control job's. Short studies state wider errors, and `precision` takes more years.

**Test.** `TestTheErrorCoversFloodsThatNoYearHasMet` and `TestPrecisionGoesOnPastFloodsThatNoYearHasMet`.
