# A gap without a sill passes too much

**Found by** a model, in mending [the sub-grid's openings](subgrid-misses-narrow-openings.md).

**How it showed.** A dike has a gap of one 10 m cell, which goes down to the land around it. Under 2 m of water, and with a free fall behind it, the gap passed 2.94 times its critical flow, which no real opening can exceed. With a sill of 0.3 m it passed 1.26 times. So the land behind such a gap filled too soon, and the water before it stood too low. This happened on the terrain's own cells, with the default settings.

**Cause.** The scheme leaves out the head that it takes to speed water up. A face on a crest is charged for that, but a gap with no sill is on no crest, so only friction held its water back. Smaller cells have the same friction, so the error of the cells need not show it.

**Fix.** Each flood first finds the terrain's openings (`hydro/narrows.go`), and the narrowest line of each passes no more than a free weir would. It is a limit and not an added loss, so it counts once however many cells long the gap is. Halved cells find the same gaps, and a sub-grid gives the limit to the face that crosses the throat. Eight shapes of gap now pass 0.93 to 1.01 times their critical flow, on their own cells, on halved ones and in sub-grids of 2 and 5.

**What counts as an opening.** The limit holds only for water that is nearly still before the gap. A river brings its speed with it.

| On both sides the water must widen to | Openings at Muncie | RMSE against HEC-RAS, ft | A sub-grid of 4 misses the depths by |
|---|---|---|---|
| No fix | | 0.52, 0.78, 1.04 | 0.02 m |
| Twice the gap, just below its banks | 10, some in the river | 0.57, 0.76, 0.97 | 0.14 m |
| Three times, at half of their height | 4, one in the river | 0.52, 0.78, 1.04 | 0.12 m |
| **Three times, at a third of their height** | 1 | 0.52, 0.78, 1.04 | 0.02 m |

**What is left.** These still have only friction, as any narrowing of a channel has in this scheme: a gap of over 100 m or 16 cells, one whose ends rise by under 0.5 m from a cell to the next, one between a bank and a hillside, and a bridge over a deep channel. A gap that is nearly drowned passes more than a drowned weir would, up to the free weir's flow. [All of these pass too much](some-gaps-pass-too-much.md), and the search also [takes streets for gaps](streets-are-taken-for-gaps.md).

**Since changed.** [A limit on every face](../flood-speeding-up.md) mended those, and only a sub-grid's layout still uses the search.

**Tests.** `TestAGapWithoutASillPassesNoMoreThanItsCriticalFlow`, `TestGapsOfManyShapesPassTheirCriticalFlowOnCellsOfAnySize` and `TestARiverBetweenTwoLeveesIsNoOpening`.
