# Part of the inflow fell on a scenario's levee

**Found by** a tester of flood studies. 0.4.0 has it too.

**How it showed.** A levee 6 m high was tied to the upstream edge, in the last cell of the inflow's stretch. A house behind it lost $11,966 a year, against $3,590 with no levee.

**Cause.** Each cell of the stretch gets an equal share of the flow, and so did the crest, and any cell behind it.

**Fix.** In a scenario the stretch ends, on each side of its lowest cell, at the first cell that was raised. An inflow at a point in a raised cell enters on its own side.

**Cost.** None.

**Test.** `TestNoInflowFallsOnOrBehindAScenariosLevee` failed in all three cases without the fix. The tester's script passes.
