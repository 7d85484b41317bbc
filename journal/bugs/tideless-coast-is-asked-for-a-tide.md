# A coast with no tide was asked for one

A tester, which was a model, found it. No true table could satisfy the refusal.

**Cause.** [The check of a table of surges](table-of-surges-leaves-out-a-dry-house.md) assumed a tide of at least 2 m.

**Fix.** The study asks for `sea.tide`, which may be a column of one level. Not asking at all left [another bug](surge-over-high-tide-fills-a-lagoon.md).

**Test.** `TestATableOfSurgesIsNotTakenToShowLowWater`.
