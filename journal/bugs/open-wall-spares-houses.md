# A wall that is open at its ends spares the houses below a slope

**Found by** a tester of the clients.

**How it shows.** Two houses stand on a plain that is one cell of 30 m wide, below a slope. A wall in their own cells, which water can go round, takes their losses from $5,900 a year to $200. On cells of 10 m it saves nothing.

**Cause.** The whole of a house's cell becomes wall, so it gets the water of the next cell on its side. That is the hillside, 1.2 m higher. The strip between the wall and the hill is no longer in the grid.

**Tried.** From that cell I walked along the wall, on the house's side, to the nearest cell that is as low as the house, and took its water. I compared 45 made-up walls, with two, one or no open ends, with the same on cells of 6 m.
Those put 24 houses under water, all of which are dry today. The walk wetted 15, with errors of up to 0.4 m, and none of the 21 others. It left 9 dry, where the wall hides its end or the land there is higher.
By reading, it could also step over a dike behind the wall, and flood a house that is safe. So it was not kept.

Refusing every house whose next cell is higher would also refuse the 15 closed walls, whose answers are right.

**Fix.** [Walls now lie on the faces between cells](../flood-walls.md). A house in a strip that has no cell takes the water that reaches it at the lowest level, so the walk can step over no dike.

**Test.** `TestAWallThatIsOpenAtAnEndSparesNoHouseBelowASlope`.
