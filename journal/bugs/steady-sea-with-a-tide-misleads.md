# A steady sea with a tide got a misleading refusal

A tester, which was a model, found it. With a number as `sea.level` and a column as `sea.tide`, the study said that nothing reads `hydraulics.series`.

**Cause.** A tide alone does not make a flood unsteady, and only an unsteady flood counted as reading the series.

**Fix.** The refusal names `sea.tide`, and says to give `sea.calm_level` instead.

**Test.** `TestATideBesideASteadySeaIsRefusedWithWhatToState`.
