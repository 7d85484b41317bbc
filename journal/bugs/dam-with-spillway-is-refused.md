# A dam that went right across the river was refused

**Found by** a tester of [the check for walls that fill a channel](bank-wall-fills-the-channel.md), which caused it.

**How it showed.** A surveyed dam was three levees of points, since its spillway had a lower crest. It was refused if a joint lay on the river's lowest way, as in 40 of 150 random dams. A dam drawn as the closed line round its crest was always refused.

**Cause.** No line joined two sections, so nothing crossed the way. An outline crosses it twice, and only an odd count made a dam.

**Fix.** A joint between two levees of points counts as their line if it goes on from either within 45°. The walls of a river's two banks end side by side, so they still make no dam. A closed line is a dam wherever it crosses, if twice its area over its length is under two cells.

**Cost.** A thin or small ring that passes the middle of the channel is now taken for a dam, as other such walls are. A dam that bends sharply at a joint on the lowest way still needs `hydraulics.highest_dam`, or the joint's point in both sections.

**Test.** Both dams failed in `TestAWallBesideANarrowChannelLeavesItOpenAndADamDoesNot` without the fix. It also has a ring levee, a bank wall's outline and two banks' walls, which stay refused.

**Since.** [Walls now lie on the faces between cells](../flood-walls.md). No wall is refused for filling a channel, so these rules are gone, and both dams are in `TestAWallBesideANarrowChannelLeavesItOpenAndADamDoesNot`.
