# A breach opened inside a floodwall behind its dike

**Found by** a tester of flood studies. [Letting a breach's links slide](breach-loses-its-width.md) caused it, so no release has it.

**How it showed.** A scenario ringed a house with a closed wall at a dike's foot. It lost $54,466 a year where it should lose nothing.

**Cause.** A link slid to wherever its ends were lowest, also past a second wall.

**Fix.** Water below half the bank's height must be able to reach each end of a link from that end of the middle one, without crossing a scenario's levee.

**Cost.** A breach that is wider than the polder behind its middle opens only into that polder.

**Test.** `TestABreachPassesUnderNoSecondWall` failed without the fix. The tester's script passes.
