# A flood scheme that converges

## The problem

The first solver smoothed each face's flow toward its neighbours' by a tenth, once a step. That is a viscosity which grows as the step shrinks.
In a channel that is a staircase of cells it acts as friction, so halving the step took Muncie's average annual loss from $3.48 million to $4.70 million.
The old solver is in commit 3b59861.

## Options

A throw-away solver in float64 ran twelve Muncie floods for each. The losses are from those twelve alone, with Manning's n at 0.035.

| Scheme | Loss | Halving the step | RMSE against HEC-RAS at 5,000, 10,000 and 15,000 cfs |
|---|---|---|---|
| Smoothing once a step | $3.48 million | +35% | 0.50, 0.83, 0.99 ft |
| Smoothing scaled with the step | not built | | |
| No smoothing | $1.99 million | under 0.01% | 0.37, 0.76, **1.40** |
| Damping of the divergence, which is zero in a steady flood | $1.99 million | under 0.01% | not run; its depths are the last row's within 0.2 mm |
| No smoothing, and friction from the whole velocity | $2.25 million | not run | 0.40, 0.63, 1.14 |

Scaled smoothing would converge, but to an answer that depends on a viscosity which nobody can measure, and a trial had found it to flatten a surge.

I expected the converged loss to rise toward HEC-RAS's $5.6 million, because it rose as the step shrank. It fell. The smaller step had only added more false friction.
Part of what that friction had stood in for is real: with only a face's own flow in its friction, a river that runs diagonally is too smooth. The whole velocity mends that, and a
test now shows Manning's depth at three angles. The rest was calibration. Refitted to the same river levels, n is 0.038 (RMSE 0.88 ft over seven flows, against 1.02 at 0.035), and the loss is $3.16 million.

## Muncie was too easy

Every variant was stable at Muncie. So I made 120 valleys, with cells of 2 to 100 m, slopes up to 3% and n from 0.012, and compared each at two steps. The table counts those in which any depth differed by over 1 cm.

| Change, each on top of the last | Valleys that differ, with everything found at each step | With a survey every 8 steps |
|---|---|---|
| Advance the flow, as the papers do | 29 or more, by up to 3.3 m | 38, two of them NaN |
| Advance the speed | 14, by up to 4.2 m | 22 |
| Take the depth from upstream, not from the higher surface | **0** | 8, by up to 0.14 m |
| Survey as often as the front needs | | **0** |

The first failures were all steep. Without advection, a kinematic wave outruns a gravity wave above a Froude number of 0.6, and the flow breaks into roll waves. That is what the smoothing had been hiding.
Advancing the speed adds the one part of the advection that vanishes in a steady flood, and it is enough. The next failures were all deep and smooth: when a ripple reverses the surface's slope, the higher
side is downstream, and its depth feeds the ripple. The step must also allow for the water's own speed. Counting 0.4 of it left 27 valleys apart, where 0.7 left 8. It costs Muncie 14% more steps.

I blamed the last eight on a cap at the critical speed, which lagged by a survey. Removing the cap changed nothing, and it stayed out. The cause was that a dry face stays closed until the next survey,
so a front gained one cell in eight steps. At 16 steps the first wave was half an hour late, piled up, and left 1.7 m of water in hollows that it should never have reached. The pace now slows whenever water has stood 10 cm
deep at a closed face. That allows 32 steps to a survey at other times, with Muncie's buildings within 1 mm of the oracle.

## What else went

There is no limiter. A cell that gives more than it has goes slightly below zero, its faces close, and mass is kept exactly. That took a flag, a list and a refund out of the inner loop.

Slowing the waves in deep water would allow longer steps to the same steady flood. Capping them as if the water were 3 m deep saved 25% of the steps and moved depths by 4 mm. At 2 m it saved 38% and moved some by 0.2 m.
It needs a number for each site and is wrong for tides, so I left it.

With no tuning at all, this scheme is within 9 mm of SFINCS at Charleston's seven gauges, in all three cases.

## Rain

Friction takes one step of Newton's method from the last speed, so a face at rest gets none. No river minded. But rain on hills of 45 and 96 m cells sent a film down at hundreds of metres a second,
and two of 80 made-up storms blew up. A survey now starts a newly wet face at about the speed that it will have. All of 100 storms then peak within 2 cm of a quarter of the step.
On 80 harsher ones, with slopes up to 1 in 1 and inflows that start at once in one cell, none blew up. In 17 some cell's peak moved by over 3 cm, and in two the 99th percentile did.

## The losers' code

The other schemes, and the earlier stages of the second table, were trials that were never committed. Commit b1d24e2 is the last in which a newly wet face starts at rest.
