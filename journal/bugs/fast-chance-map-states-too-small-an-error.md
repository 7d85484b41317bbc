# Fast mode's map of chances stated too small an error

A tester, which was a model, found it in 0.6.0. With a drawn `flow_factor`, the map's 95% error held in 12 of 40 seeds.

**Cause.** Each chance was a count of the simulated years, and its error left out the sampling of that count.

**Fix.** The kernel now gives the exact chance of passing each solved flood, so the map has no sampling in it. The stated error is that of the ladder, as before. It costs the first shard 256 chances for each flood, if the factor is drawn.

**Test.** `TestFastModesMapOfChancesHasNoErrorOfSampling`.
