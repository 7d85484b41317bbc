# A slowly filling polder counted as settled

A tester, which was a model, found it, also in 0.6.0. A meadow behind a culvert lost 2,739 ± 794 a year, for 14,412.

**Cause.** A steady flood ended once nothing rose by 5 mm an hour. But it keeps feeding such a rise, which adds up to 0.42 m by its 96th hour.

**Fix.** A steady flood goes on until nothing rises by 0.2 mm an hour. So does the run that finds a cut flood's later loss. Other floods are as they were, since their water falls.

**Cost.** Twelve floods at Muncie ran for 277 hours in all, where they ran for 262. A study that cuts such a flood short now stops.

**Test.** `TestASteadyFloodGoesOnWhileAMeadowFillsByMillimetres`.
