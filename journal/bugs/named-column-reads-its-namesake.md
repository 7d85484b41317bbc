# A named column read its namesake

A tester, which was a model, found it in 0.6.0. `buildings.columns` named `Contents ($)`, and the study read `Contents (%)`.

**Cause.** It took the first column whose letters and digits matched.

**Fix.** The exact name comes first, and two loose matches are refused. There is no cost.

**Test.** `TestANamedColumnIsNotItsNamesake`.
