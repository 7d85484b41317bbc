# Losses from another model's maps

## The problem

Most analysts already have depth grids at a few return periods. An expected annual damage from those is a sum that needs no simulation. But the
tables of exceedance, the buildings' uncertainty, the scenarios and the proof all rest on simulated years.

## The rule between periods

On Philadelphia's four grids:

| Rule | Average annual loss |
|---|---|
| Trapezoids in probability | $790,398 |
| **Loss linear in the logarithm of the period**, as Delft-FIAT has it | $743,677 |

Loss grows about linearly with that logarithm, so trapezoids overstate it when periods are far apart. Interpolating *depths*, as fast mode does between
its 48 floods, would invent a moment at which each building gets wet, from maps that are ten times apart in period. So a year prices both neighbouring maps with
the same draws, and blends the two losses. A million stratified years give $743,677.

## A wrong guess

We expected the 10-year loss of the exceedance curve to be the 10-year map's. It was the 50-year map's: in the source, the 50-year flood costs
less ($3,490,057 against $3,515,486), and a curve ranks losses. Both are right, and an analyst will compare each map with another tool. So the results also give
each map's own loss. Pricing the maps again outside the kernel would have been a second damage model. But the mean loss is a line between two maps, so
a least-squares line through the simulated years ends at both. That is within $2 of the reference on all four.

## Maps that contradict each other

A map is refused if it puts over 50 m of water on a building, or less than half as much on all buildings as a more frequent map. It must also cover every building that a more frequent map floods. A scenario's map must cover every building that the baseline floods as often. For the chance of being wet, a year counts toward the nearer map.

## The losers' code

Neither trapezoids nor the interpolation of depths between maps was ever committed.
