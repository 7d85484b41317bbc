# Why deep water rippled, and what calms it

## The problem

On `basin.Large()` the default step kept starting the mode for bores. The 25-year flood took 32,639 steps, of which 15,080 were short ones, and 371 cells peaked over 1 cm too high, the worst by 8 cm.
With `alpha` at 0.62 it was calm, so the first guess was that 0.7 is too near the limit of 1/√2. That guess was wrong: a smaller copy of the town was calm at 0.70, and stirred at 0.68.

I traced the highest chequered pattern in deep water at each survey, and printed the levels around it. There were three causes, and none was the limit.

**1. A still sea began with a spike.** The damping of bores reads the depths before the last step. At the first step those were zero, so it took the sea's whole depth for one step's rise. Wherever the bed had a step, the sea jumped by up to 0.4 m, and that stayed in the peaks.
It needed an inflow that starts at once, and it happened at every `alpha`, so comparing two steps could not show it.

**2. A current feeds the ripples that run across it.** In the river, a wave five cells long grew between the banks, at a local Courant number of only 0.56. A step lets the current carry the depth of its start at the speed of its middle.
For a wave that turns by φ in a step, and by k from cell to cell along a current that crosses a share U of a cell in a step, that adds

    U/2 · (sin k · tan(φ/2) − (1 − cos k))

to its height in each step. Along the current that is never positive. Across it, it is positive for every length of step, and about U·C²/3 at most, where C is the wave's Courant number.
Only friction opposes it, and friction for a step shrinks with the cells and with depth. The ripple drifts with the current, so it needs a long channel. My first 20 made-up estuaries had 96 cells, and none rippled. With 400 cells, 11 of 15 did.

Steady floods have the same fault, and no mode for bores to cap it. Of 10 steady estuaries, 9 ended with depths that were 0.2 to 1.1 m off. I did not check how many of those a study would have refused as unsettled.

**3. Changing the step pumps ripples.** Speeds are half a step ahead of depths. Near the limit, a change to the short step and back can make a ripple several times as high. The short steps damped only what was over the threshold for a bore.
So they left ripples just under it, the long step raised them over it, and the bay stayed in that cycle for seven hours.

## The options

These are 15 tidal estuaries with cells of 3 to 100 m, each against a third of the step. All rows have the first cause mended.

| Rule | Over 1 cm off | The worst | Steps | Of them short |
|---|---|---|---|---|
| None | 11 | 0.118 m | 222,775 | 92,958 |
| `alpha` 0.62 | 8 | 0.103 m | 190,849 | 18,229 |
| Damping of 0.25·U, with a bound on the step that allows for it | 0 | 0.001 m | 165,787 | 3,232 |
| The same, with the tightest bound that the theory gives | 0 | 0.001 m | 163,533 | 3,407 |
| Damping of 0.16·U | 0 | 0.001 m | 163,547 | 3,427 |

So a lower `alpha` would have cost every site 13%, and mended the one town that it was tried on. I took 0.2·U, which is near what the formula asks for at the highest C.
The damping itself lowers the limit. With the old bound, it made 2 of the 20 short estuaries unstable.

I worked out three others on paper, and built none. Damping once in eight steps has bands of resonance in which it feeds a wave. Guessing the depth at mid-step only takes the growth from sin(φ/2) to twice its cube. More inertia would slow the true tide.

## Each change by itself

The 25-year flood of `basin.Large()`, against half of the step. Each row adds to the last.

| Change | Steps | Of them short | The worst peak |
|---|---|---|---|
| Release 0.5.0 (against `alpha` 0.6) | 32,639 | 15,080 | 0.083 m |
| The sea starts still | 30,943 | 12,670 | 0.077 m |
| Ripples are damped | 32,495 | 12,920 | 0.002 m |
| Short steps damp lesser changes by a quarter, and last for 32 steps | 23,978 | 1,606 | 0.002 m |

A tenth with no least duration gave 23,568 steps, and a tenth for 64 steps gave 24,507. I kept a duration, since without one nothing makes the short steps take out more than the two changes put in.

## Where to damp

| Blocks that are damped | Share of the wet ones at Muncie |
|---|---|
| All whose friction is too weak (commit 9aa31e75) | 46 to 57% |
| **Those of them in which neighbours rose by over 0.02 mm apart** | **1 to 2%** |

The second is as calm, and is 5% of the blocks on the small town and 2% on the large one. With the first, Muncie's study took 56 CPU-seconds against 35, in one run each on a machine so busy that the 35 was 55 in another run.

## What it costs

The tighter bound gives the small town 5% more steps, and Muncie 9 to 10% more. Each step also stores the depth before it. The large town takes 27% fewer steps. Muncie's average loss moves by $1 in $3.4 million, and the small town's by $2 in $81,000.

Muncie's whole study took 63, 66 and 71 CPU-seconds at commit fe28ab70, against 51, 55 and 65 for release 0.5.0, by turns on a quiet machine. That fifth more includes every other change to the flood model between the two, which were not timed apart.

## What is left

`TestDeepWaterPeaksAlikeAtAThirdOfTheStep` solves tidal and steady estuaries and wide bays, on their own cells and on a sub-grid. Of its 30 cases, 18 failed before. With `-estuaries 40`, all 120 cases on their own cells are within 1 cm, and 116 of 120 on a sub-grid.
In the other four, at most four cells at the water's edge, under 8 cm deep, differ by 1 to 3 cm. More damping does not move them, so they are no ripples. Steep torrents are still [up to 8 cm apart](bugs/steep-valley-makes-waves.md).

## What is smoothed

Friction is implicit, and a flood converges as the time step shrinks. The step is `alpha` times the time that the fastest wave takes to cross a cell.
Two things are smoothed, and a settled flow feels neither. One is the ripples that the steps would feed in a deep current. The other is a *bore*, in a flood with a series: that is water which rises by over 5 cm in that time. While one runs, the steps are about a third as long.

An inflow that leaps would pile up where it enters. So one that rises by over half of its peak within five minutes, or as fast by an eighth, is averaged over that time, which keeps its volume. If it only starts at an eighth to a half of its peak, that first flow rises from nothing in the same time. On cells of under 19 m, the time is 16 seconds for each metre.
