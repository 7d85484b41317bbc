# A scenario without damage had a range of $0 to $0

**Found by** a tester, a model, who compared 500 years with a million. Those gave $0 to $71.

**Cause.** Only the baseline was asked whether any year did damage, and it decided for all. So a damaged scenario beside a dry baseline had no range either.

**Fix.** Each scenario is asked. The tables say "unknown" for one that has no range.

**Cost.** None.

**Test.** `TestOnlyAScenarioWhoseYearsDoDamageHasARange`.
