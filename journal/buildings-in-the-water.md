# Buildings that stand in the water

## The problem

An inventory has marinas, piers, and houses whose point fell in the channel. Each was priced as flooded and repaired in every year. A tester found that they were 64% of
Charleston's loss, and 3 such houses among 43 were nearly all of a made-up coast's. Only `flood check` and the foot of the report counted those in the sea, and nothing counted those in a river.

## Which buildings

| Rule | Against it |
|---|---|
| The ground is under calm water | It drops a house on piles, which is sound and has a real loss. |
| Calm water reaches the floor | A house in 0.2 m of river, with a floor of 0.3 m, is still flooded by each year's peak. |
| The yearly flood damages it | It drops the low streets that do flood most years, whose loss is the point of a study. |
| **Both: the ground is under calm water, and the yearly flood damages it** | It needs a calm day of the river. |

The sea's calm day can be read off the terrain, but a river's cannot: its bed slopes, so no level fills it. So the solver gives both. [calm-day.md](calm-day.md) says with what water.

## What is done with them

| Option | Against it |
|---|---|
| Refuse the study | Every coastal inventory has some, and the analyst would only delete them. |
| Lift each to the calm water | The year's surge still floods it, so the loss hardly falls. |
| **Leave them out, and say so in the headline** | Their value is at no risk in the figures. |

The baseline decides for all scenarios. If each decided for itself, a higher sea would drop the buildings that it drowns and seem to save money, and raised floors would bring some back and seem to cost it.
So those that only a higher tide reaches stay priced, and the headline counts them apart.

## What it costs

Every scenario's years now wait for the baseline's floods as well as their own, which are solved side by side.

Only the chosen rule was built. The others were ruled out by the cases in the table, and not by runs.
