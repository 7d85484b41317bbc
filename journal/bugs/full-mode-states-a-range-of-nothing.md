# Full mode stated a range of nothing

A tester, which was a model, found it in 0.6.0. With no damaging year it gave a range of 0 to 0, though the record allowed floods far above the floor.

**Cause.** A range was withheld only if the average was 0 and its standard error was not. Only fast mode's rare years can make that so.

**Fix.** That second condition is gone, for a difference too. There is no cost.

**Test.** `TestYearsWithoutDamageStateNoRange`.
