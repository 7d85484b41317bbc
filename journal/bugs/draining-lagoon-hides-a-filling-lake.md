# A draining lagoon hid a filling lake

A tester, which was a model, found it. A pier below a lake was priced at 134,765 a year, where the study should have stopped.

**Cause.** The day at low water began at high tide. A lagoon then drained for days, which cancelled the lake's filling in the water balance.

**Fix.** [That rule is gone](pier-behind-a-sea-wall-is-priced-again.md).

**Test.** `TestNoSeaHidesAPierBelowALake`.
