# A levee of points put houses on its wrong side

**Found by** a tester of the clients. It is [the bug of a levee's line](levee-line-misplaces-buildings.md) again, for `cells`.

**How it showed.** A wall that no flood topped was surveyed every 5 m, on cells of 30 m. Of 40 houses within 10 m behind it, 10 lost $50,703 a year, and 13 of 40 before it lost nothing.

**Cause.** Only the points' cells were kept, so the wall was taken to pass through their centres.

**Fix.** Each point is joined to its nearest neighbour in every direction, within the cells that touch its own, so their order does not matter. Those lines then count as a `line` does, for buildings, inflows, culverts and breaches.
Water never passed between cells that touch, so no opening is closed. Points at the centres of their cells, as Muncie's are, only name those, as before.

**Cost.** A cell whose corner the wall cuts between two points is raised too. A building amid a band of points stands on the crest. A band of 240,000 points is read in 2 s, for 0.7 s.

**Test.** `TestALeveeOfPointsInAnyOrderPartsTheBuildings` failed without the fix. `TestAnOpeningBetweenALeveesPointsStaysOpen` guards the other side. The tester's script failed before and passes now.
