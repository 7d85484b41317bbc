# A scenario was solved on cells that were chosen for the baseline

**Found** by the model that tested flood studies. A road with a bridge of 20 m was said to add $12,274 a year. On the terrain's own cells it adds $268,267.

**Cause.** The study chose its sub-grid from three pilot floods of the baseline, and laid every scenario's terrain on it. The bridge lay inside one cell of 60 m, whose whole face was then open.

**Fix.** The automatic choice is deleted. It had gained three guards, each from a town that failed, and then failed in three more ways: three floods are no evidence for all the others. A study now solves every cell unless its file sets `hydraulics.subgrid`. With that key, each scenario's terrain gets pilots of its own, and the report gives its error. A terrain that fits no shard is refused, with the least size that would fit.

**Cost.** Studies that chose larger cells take as long as with `subgrid = 1`. By [the earlier measurements](../flood-subgrid.md) that is about four times as long on a smooth valley of a million cells, and seven times on four million. Three made-up towns in four kept their own cells, and those now save the 10 to 25% that the pilots took. A terrain of 6 to 25 million cells needs shards of 1 to 4 GiB, or the key.

**Test.** `TestAStudySolvesEveryCellUnlessItsFileSaysOtherwise` and `TestASubgridsErrorIsMeasuredOnEachTerrainAndWhereNoLandIsWet`.
