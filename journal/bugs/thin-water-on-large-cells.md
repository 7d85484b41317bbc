# Larger cells missed thin water and narrow openings

**Found** by [the work on the sub-grid](../flood-subgrid.md). One made-up town was 3.4% low on the cells that it chose, and an opening with no sill passed 0.8 to 1.8 times its flow.

**Cause.** A large cell holds a film in its lowest part, and cannot show an opening that lies inside it. No measure of depths saw the first.

**Fix.** [No study chooses its cells](scenario-on-large-cells.md) any more, so no default has this error. The sub-grid itself is unchanged: an analyst who sets one still trades this accuracy for speed.

**Cost.** That of solving every cell.

**Test.** `TestAStudySolvesEveryCellUnlessItsFileSaysOtherwise`. The test that compared a town's choice with its own cells went with the choice.
