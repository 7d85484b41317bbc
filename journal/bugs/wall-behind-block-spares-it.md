# A wall behind a building that is a block spared it

**Found by** a tester of flood studies. 0.4.0 has it too.

**How it showed.** A scenario's wall ran 1 m behind a block, which had the sea on its other three sides. Its loss went from $117,129 a year to nothing.

**Cause.** The wall raised the cell at the block's foot, and the nearest other cell on the building's side was its own roof.

**Fix.** A block whose foot is raised, or lies beyond the wall, gets the nearest foot on its own side.

**What failed.** The tester of that fix found `ring-wall-spares-block`, where no foot was left, and `topped-wall-spares-house-below-slope`, where the nearest cell was above the crest.
Each stayed dry under a wall that was topped. Both now keep their place on the crest: `TestABlockInsideALowRingFloodsWhenThatIsTopped` and `TestAHouseBelowASlopeFloodsWhenItsWallIsTopped`.

**Cost.** None.

**Test.** `TestABlockHasTheWaterOfItsOwnSideOfAWall` failed without the fix. The tester's script passes.
