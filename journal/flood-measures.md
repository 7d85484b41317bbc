# How is a measure judged?

## The problem

A study could say what a wall saves in a year, but not whether it pays. A ring wall also trapped all the rain that fell inside it, and nothing could take that out.

## Pumps

| Option | Why, or why not |
|---|---|
| Switch on at one level and off at another, as a real station does | The level cycles for ever, so no steady flood would count as settled. A snapshot would need the switch's state too. |
| **A share of the capacity that rises evenly between those levels** | It has the same mean flow, and no state. |

A pump is a culvert with a drive, so sub-grids, halved cells, snapshots and the history needed next to no new code. On cells of 2, 4 and 12 m, a pump of 10 m³/s that is fed with 6 passes that within 1%, with its pond within 3 cm of the level by hand.

One small cell cannot bring a large pump its water, so the intake is all the low cells within a radius that grows with the capacity. No link takes over half of its cell's water in a step. On a sub-grid, the first try divided that limit by the number of links, since they might all share a cell. The pond then stood at 2.66 m in place of 1.1. A sub-grid now keeps one link from each of its cells.

## A scenario's own buildings

Each scenario could have had its own list. Every table, difference and check that pairs buildings would then have had to match them by id. Instead the study has one list of all that any scenario has, and a building is worth nothing where it does not stand. The price is that a building which moves needs a new id.

## Present values

A saving is linear between the years that the scenarios describe, and level beyond, as HEC-FDA has it. So a benefit is a weighted sum of the scenarios' differences. Its range takes that sum under each refit of the gauge. Its intervals from sampling are simply added, since the scenarios meet the same floods. That is exact for one year, and on the wide side for several.

A scenario with a wall and a higher sea, set against today's baseline, would charge the wall with the sea. For a difference, the report only warns of that. A ratio is quoted without its warning, so a measure is refused.

## Other programs' curves

Both files are turned into the study's own table, with each row's place in the original, so one set of checks serves all three formats. Muncie's own HEC-FDA file gives the same average loss, to the dollar, as the tables that were made from it. go-consequences' curves give 24% more there.

HEC-FDA's file does not say its unit, so a metric study must. Its triangular limits of a value could be percent off, or percent of the value. Muncie's, 38.46 and 30.77, make sense only as the first. An upper limit of 100 or more could be either, and is refused.

## The losers' code

None of the losing options was committed. Pumps came in 5ccb779d, and the rest in 0c6a6261.

## What an independent test found

Each of these gave a wrong figure with no message.

| The study had | It gave | Now |
|---|---|---|
| A later measure against a town with `value_factor = 2`, which did not repeat that key | a benefit-cost ratio of 3.47 for about 0.1, since it was credited with halving the town | refused, for any key that it does not repeat |
| HEC-FDA's curves, and a scenario with a plain table of curves | no errors of floors or values in the scenario, since only the first file has those. Muncie's curves in the two forms gave one shop $1,080 and $489 a year. | the scenario keeps the baseline's errors |
| A scenario's table with a new building in the river | a yearly loss for it, though the baseline would have left it out | left out |
| A catalogue whose rarest rate was saved as `0.00` | $2,500 a year for $2,920 | refused |
| A town, or a scenario's table, without the columns `deductible` and `limit` that the others had | full cover for it, which was over half of one region's insured loss | refused |
| A limit of 100% that was saved as `1` | a limit of $1 | refused |
| A sea's edge that takes in high land behind a dike, which only a catalogue's highest storm reaches | no refusal, since the edge was checked with the storm that starts lowest | refused |
