# A lagoon at mid-tide still hid a lake

A tester, which was a model, found it. With a table that starts at mid-tide, [the pier](draining-lagoon-hides-a-filling-lake.md) was priced again.

**Cause.** On the day at low water, the lagoon still began at the table's first level, and drained.

**Fix.** It begins at low water too.

**Test.** `TestNoSeaHidesAPierBelowALake`.
