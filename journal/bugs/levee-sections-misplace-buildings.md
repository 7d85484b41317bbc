# A levee of points in sections put houses on its wrong side

**Found by** a tester of [the fix for a levee of points](levee-of-points-misplaces-buildings.md).

**How it showed.** A wall was surveyed every 25 m, on cells of 30 m, and each of its six sections was a levee with its own crest. Of 200 houses behind it, 4 lost $20,074 a year, and 5 of 200 before it lost nothing.

**Cause.** Only the points of one levee were joined. A house in a raised cell looked through the gap between two sections, and took the water of the other side.

**First fix.** Each end of a listed levee is joined to the nearest point of another, in a cell that touches its own. These joints tell the side of a building or an inflow's point, and one that goes straight on [counts as a dam's too](dam-with-spillway-is-refused.md). The terrain stays the same.

**What else was weighed.** All of a scenario's points could be joined as one levee's are. But the walls on a narrow river's two banks would then be joined across it, and pass for a dam.

**What it left.** A joint may cut the corner of a cell that neither levee raises. A building in that corner takes that cell's water, which is the other side's. Raising the cell would end it, but might fill a channel between two walls.

**Fix.** [Walls now lie on the faces between cells](../flood-walls.md), and a joint is a piece of wall like any other.

**Test.** `TestALeveeInSectionsPartsTheBuildingsAtItsJoints` failed without the fix. `TestTheJointOfTwoSectionsIsAWall` has the corner.
