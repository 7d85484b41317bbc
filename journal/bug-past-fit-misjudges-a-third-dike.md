# Floods past a fit misjudge a third dike

This bug is open. A tester, which was a model, found it. It is what [the fix for breaches past a fit](bug-past-fit-misses-a-breach.md) left. Behind a third dike with a chance of 0.02, a figure was 3,373, for 1,224.

**Cause.** Outer dikes and those just behind them have floods of their own, which count by their exact chances. A third has only 32 plain draws, so a small chance is met too often or never.

**Tried.** Four fixed draws for every inner dike rounded its chance to a quarter. Draws that differ from peak to peak have no such bias, but are too few. Floods of its own, as the second dike has, would probably mend it. That was not tried.

**Test.** `TestKnownBug_past_fit_misjudges_a_third_dike` is expected to fail.
