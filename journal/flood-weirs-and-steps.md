# Weirs, and steps in the bed

## The problem

Flow over a levee was 1.4 to 4.7 times a weir's, by the size of the cells. And Muncie's own terrain, split into cells of 80, 40 and 20 ft, lost $3.06, $2.54 and $2.32 million a year.

## Why splitting changed the loss

A face took its friction from the depth over its higher bed, for the whole way from one cell's middle to the next. Half of that way lies in the lower cell, in deeper water.
Splitting leaves each step as it is and halves the way, so the false friction halved too. The losses below are from five floods with central curves, at n = 0.038, in $ million.

| Rule, each by itself | 80 ft | 40 ft | 20 ft | Against SFINCS at Charleston's worst gauge |
|---|---|---|---|---|
| The higher bed, as before | 3.11 | 2.36 | 2.21 | 0.01 m |
| Each half of the way at its own depth | 2.35 | 2.16 | 2.11 | 0.27 m |
| The mean of the two depths | unstable | | | |
| The speed along a face from its wet neighbours only | 3.36 | 2.62 | 2.23 | 0.08 m |
| A loss of head at every step up | 3.20 | 2.67 | 2.40 | 0.03 m |
| **Each half at its own depth, fading on cells over 50 m, and weirs on crests** | **2.38** | **2.25** | **2.24** | **0.011 m** |

The fading has no physical reason. SFINCS on Charleston's cells of 200 m has the same false friction, and the check against it had to hold. On such cells the error stays, and the study's estimate includes it.

Rivers run lower, so Muncie's roughness was fitted again, over seven flows: RMSE 0.96, 0.94, 0.93 and 0.95 ft at n = 0.038 to 0.041. The old scheme's best was 0.88, so the fit is a little worse.
At n = 0.035 the RMSE at 15,000 cfs is 1.35 ft, where it was 1.14.

My first ratio of depths was h ÷ (h + step). That takes a steady slope for a step, and left rain on a hillside 17% too shallow. The ratio of the two cells' real depths does not.

## Weirs

The scheme has no advection, so speeding water up costs no head. A weir's loss is just that head. It is a drag, which a survey can find, so the step is unchanged.

- **At every step up**, with a loss that fades for small steps, free flow was 6 to 23% high. The full loss cannot go everywhere: a channel that runs diagonally has steps on both axes, and would get a roughness that depends on its direction.
- **At one face of each crest** leaks. On a diagonal levee the highest faces of the rows and of the columns do not form a closed line. I saw that on paper.
- **On every face that climbs a crest** is what stays. The losses add up to the head gained, whatever the levee's shape. Its width along each axis gives its direction, without which a diagonal levee would pass 41% too much.

On cells of 25 m, friction over the crest cell was itself as large as the weir's loss, and drowned flow was as low as 0.55 of a weir's. So a crest's faces take their friction from the deeper side.
Drowned weirs then swung between 0.82 and 1.25: with almost no drop, the sign of the drop chose the side of approach at random. The sign of the speed does not.

A square levee now passes 1.00 to 1.05 of 1.705·H^1.5, and drowned ones 1.00 to 1.15 of a weir with no speed of approach. Diagonal ones pass 0.93 to 1.06. Two cases lay outside 15%:
a drowned crest 50 m wide (0.84), and a drowned, sloping, slanting levee on cells of 1 m (1.20).
The first is no fault: the formula has no friction. Against a weir with the friction of its 50 m, the head is within 10% on cells of 2 to 25 m, free and drowned, and a test now holds that.
The second is 3 cm of level, and is not mended. Such levees pass 0.89 to 1.20, by their angle and the size of the cells.

## Estimating what is left

Halving the cells costs eight floods for one, which would be more than a whole study's wait. So a study prices two floods again with more relief at each step. I hoped for a signed estimate, and did not get one.

| Site | Split in nine | Relief of 0.65 | Relief of 0.8 |
|---|---|---|---|
| Muncie | −9.9% | −5.0% | −13.2% |
| Eight made-up towns | 0 to +2.7% | −1.7 to −6.5% | −4.0 to −13.5% |
| Charleston | 0.0% | | +0.4% |

The last column's size covers all ten, so the report gives it as a bound. On smooth terrain it is several times too wide.

## Rounding

Muncie's flood of 10,000 cfs lost 1.3 millionths of its water at every roughness, and 0.3.0 lost up to 2.0 in its ladder. I took that for noise, and loosened the test. It was a wide pool that rose
by less than half a float's last place in a step. Shaking each cell's water by a few places, and back in the next step, costs two operations. That flood now loses under 0.05 millionths, and the worst 0.25.

## The rules as built

A *crest* is ground that falls by 0.2 m on both sides within 100 m, as a levee or a road does. Water crosses it as it would a broad-crested weir, at any angle to the grid:
1.705·H^1.5 for each metre of crest under a head H, and less once the water beyond stands above two thirds of that head. A wide crest adds its friction.
If it slants between two walls, its length is that of the shortest line on it from one to the other.

A breach or a culvert joins the cells at its two ends, and those beside them along the bank as far as it is wide. It moves water between them after every step. A culvert pours nothing on a bank that the water at its mouth does not cover. An end in a cell of the road is refused, and so are two ends in one cell of a sub-grid.

## The losers' code

The old scheme is in commit 9ee8d5f, and the new one without the shaking is in 1e58048, until 285475c. The other rules were switches in a trial that was never committed.
