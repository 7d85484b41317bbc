# Low streets lost nothing

A model found it by reading the journal of 0.6.0. A building was left out if a quarter of the yearly flood wetted it, though a flashy creek usually has far less. The headline gave only the value of what was left out.

**Cause.** One guess stood for every river's usual flow.

**Fix.** A building is left out only if a fiftieth of that flood wets it. If buildings between the two guesses matter, the study asks for `calm_flow`. The headline gives the loss of what is left out. [calm-day.md](../calm-day.md) has the rule, its cost and the other options. Buildings that only a scenario's higher sea drowns stay priced, for the reason in [buildings-in-the-water.md](../buildings-in-the-water.md).

**Test.** `TestEveryKindOfInflowHasACalmDay`.
