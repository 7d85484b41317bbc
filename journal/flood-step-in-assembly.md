# The flood's step in assembly, and what is left

All times are CPU-seconds in the sandbox, on three cores of an EPYC whose load was 40 to 50. One run can be a third off there.

## Where a study's time goes

This is the demo's study, run locally with the step in assembly. It took 130 CPU-seconds.

| Part | Share |
|---|---|
| Moving the faces | 53% |
| Moving the water | 16% |
| Surveys | 12% |
| The host: admitting and compiling the kernel, and the figures | 11% |
| Reading the gauges, ripples, edges and bands | 6% |
| Anything else, such as starting a shard or pricing the years | under 0.3% each |

So start-up and pricing are not worth tuning here. On a pool of three agents the whole demo took 585 CPU-seconds, of which 423 were shards and 64 compiling.

## The step

WebAssembly has four lanes. A block of four cells needs 57 vector operations for a step, which four pipes can do in 14 cycles. Go's compiler made about 185 instructions of them, since it computes each address apart and sends each round of a loop through the function's dispatch. The assembly has 116, and finishes one block while it begins the next. `step.go` keeps the loops in Go, which every other build runs, and a test holds the two to the same bits.

Muncie's floods take 0.87 to 0.95 of their time with it. I expected more: the first trial, on another machine, had 0.81. At most a factor of two is left in the step, so the number of steps is the larger lever.

## The number of steps

**The step's length** is set by one narrows, where the current is 4 to 5 m/s. The thirtieth fastest face would allow a step 1.3 times as long. So giving that place steps of its own could gain a quarter at most, and I did not build it.

**A flood's length** mattered more. Of the demo's 31 floods, four ran for 96 hours because a trickle was still feeding a pond, and ten more ran for over a day. Two remedies were built.

| | 18 floods at Muncie | 5 floods on halved cells | Largest change in a depth at a building |
|---|---|---|---|
| Every step | 16.5, 17.3 | 48.5 | |
| Blocks that have stopped changing rest until a neighbour changes | 9.8 | 28.7 | 0.9 mm |
| [Level pools skip ahead](flood-waits.md) | 7.7 | 22.0 | 19 and 40 mm in two floods that are cut at 96 hours, and otherwise 1.2 mm |

Skipping was chosen, since it also helps where a whole polder is rising, but it was [later removed](bugs/skip-moves-a-cut-flood.md). Resting is the more exact, and is the one to try again. Its code is in the commit "Let a steady flood's unchanging water rest while ponds fill".

## Beside SFINCS

One flood of 24 hours that peaks at 1,500 m³/s, on `bigriver`'s 1,000² cells of 30 m, with no sub-grid and on one core. Ours is a whole `flood solve`. SFINCS 2.5.1 beta was built by gfortran with `-O3 -march=native -ffast-math`. It had our Courant number, no advection, and only the 93,349 cells within 1.4 km of the river, of which about 50,000 get wet.

| | CPU-seconds |
|---|---|
| SFINCS | 135, 126 |
| Ours, in the sandbox | 10.9, 12.3, 17.7 |

So ours is about ten times as fast. Its makers use Intel's compiler, which was not tried. At nine points along the river its peaks lie 5 to 11 cm above ours, and neither was fitted.

## Replaying a study

`flood verify` and the demo replayed one job after another. Most of a study's jobs have under 20 shards, so a large machine waited for each job's longest flood in turn. `replay.Together` now gives all jobs the same cores. It begins with the jobs of fewest shards, and loads a kernel only when those before it can no longer fill the cores. The wait is then about the longest flood, or the whole work shared among the cores.
