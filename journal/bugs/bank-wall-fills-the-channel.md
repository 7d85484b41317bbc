# A wall on a narrow river's bank filled its channel

**Found by** a tester of the clients.

**How it showed.** A river was one cell of 30 m wide, and a wall's line lay 1 m inside that cell. Houses lost 12 to 18 times as much as with no wall, even behind it.

**Cause.** A levee raises whole cells, and only the baseline was checked for dams, since a scenario may build one.

**First fix, since deleted.** A dam's line goes from one side of the river's lowest way to the other, and a bank's does not. A levee that does not cross is refused if the river must rise by over 1 m to get round it. `hydraulics.highest_dam` lets it pass, and so does listing the cells by their centres.

| Lines on Muncie, with cells of 80 ft | Refused |
|---|---|
| Dams at random places, up to 57° off square | 0 of 300 |
| Its three real levees | 0 of 3 |
| Walls 130 to 300 ft from the lowest way | 0 of 180 |
| Walls 80 ft from it | 22 of 60 |
| Walls 30 ft from it | 47 of 60 |

**What failed.** Counting crossings only in the raised cells refused 5 of those dams. Five cells more on each side now count too. The dams were not drawn afresh after that change.

It also refuses a bridge whose opening the cells close. `TestASubgridsErrorIsMeasuredOnEachTerrainAndWhereNoLandIsWet` had one, and now draws the same terrain with one line.

**What it left.** A line that ends beyond the middle of the channel is taken for a dam, as are points that pass the middle anywhere. A channel under 1 m deep is not guarded.

**Fix.** [Walls now lie on the faces between cells](../flood-walls.md), and a channel one cell wide stays open while a wall leaves a tenth of it.

**Test.** `TestAWallBesideANarrowChannelLeavesItOpenAndADamDoesNot`.
