# A steep valley broke into waves

**Found** by [the work on slower waves](../flood-slow-waves.md), in one made-up valley of 100 on a sub-grid. A peak moved by 0.44 m at a third of the step.

**Cause.** They were no waves, but one spike on the flood's first front. That front is a bore, and nothing in the scheme spent its energy. So a spike a metre high and two cells long rode on it, and stayed in the peaks. An inflow that started at once had a second fault: its first step was sized for a dry grid, and piled 59 m on a cell that ends at 5.6 m.

**Fix.** Water that rises by over 5 cm while a wave crosses its cell pushes back, which is von Neumann and Richtmyer's viscosity. It acts on a change of depth, so no steady flow feels it. An inflow that wets a dry cell starts with it, and with a step that fits its flow.

These are 100 valleys under rain, each on its own cells and on a sub-grid, at the usual step and a third of it.

| Rule | Peaks that moved by over 5 cm | The worst | Steps |
|---|---|---|---|
| None | 24 of 200 | 0.72 m | 189,000 |
| A quarter of the viscosity, by the fastest wave's speed | 18 | 0.22 m | 206,000 |
| **All of it, by each face's own** | **2** | **0.08 m** | **261,000** |

**What failed.** Less inertia for fast faces, surveying at every step, and noting the peaks at every step each left the spike. Viscosity at the usual step was unstable.

**What it left.** A whole river that started at once in one cell could still overshoot there: 4,000 m³/s in a cell of 8 m peaked at twice its level. [That was fixed later](abrupt-inflow-overshoots.md).

**Cost.** Steps are 0.3 times as long while a bore runs. Three floods of `flood init --basin` took 3 to 27% more processor time, in one run each on a busy machine, and flooded the same area. A flood takes 4 bytes more for each cell. Steady floods keep their bits.

**Test.** `TestABorePeaksAlikeAtAThirdOfTheStep` and `TestAnAbruptInflowDoesNotOvershoot`. `TestValleysAndStormsAreStableInAnySubgrid` no longer allows torrents 0.3 m.
