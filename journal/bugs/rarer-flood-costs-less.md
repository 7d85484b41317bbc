# A rarer flood cost less

A tester, which was a model, found it in attacking [the list of errors](../flood-errors.md). With 4,000 years, the 500-year loss could be under the 200-year loss.

**Cause.** The first is read off the rare years, and the second off the others.

**Fix.** A period has at least the loss of the one before, and then the larger of their errors.

**Test.** `TestARarerFloodNeverCostsLess`.
