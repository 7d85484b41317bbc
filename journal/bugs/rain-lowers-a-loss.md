# Adding rain lowered a loss

**Found** by [the work on silent losses](../flood-silent-losses.md), as the price of its own fix. In the test valley, a drizzle of 0.1 mm an hour took 11 to 20% off the first three houses' losses.

**Cause.** So that runoff would not count as a flood, a study with rain took every cell to be dry up to 0.1 m, under the river's water too.

**Fix.** Such a study solves each flood without its rain as well, and the limit holds only in cells that this leaves dry. I considered spreading wetness from deep cells to shallow neighbours, but that would wet every hillside below a pond.
A `least_depth` that the analyst sets holds everywhere, as before. On a sub-grid the buildings follow the new rule, and the maps still leave out water under 0.1 m.

**Cost.** `flood init --basin` took 171 CPU-seconds where it took 104 (one run each). Studies without rain, or with only rain, pay nothing.

**Test.** `TestRainDoesNotDryAHouseInShallowRiverWater`.
