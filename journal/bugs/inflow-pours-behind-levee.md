# Part of the inflow fell on a scenario's levee

**Found by** a tester of flood studies. 0.4.0 has it too.

**How it showed.** A levee 6 m high was tied to the upstream edge, in the last cell of the inflow's stretch. A house behind it lost $11,966 a year, against $3,590 with no levee.

**Cause.** Each cell of the stretch gets an equal share of the flow, and so did the crest, and any cell behind it.

**Fix.** Raised cells are left off the stretch's ends, and a stretch that they part is refused. An inflow at a point in a raised cell enters on its own side.

**What failed.** The first fix kept the part with the lowest cell. Its tester found `inflow-moves-behind-levee`: a ditch behind the levee was lower than the river, and got all of it.
That script now meets the refusal, and so does its control, whose stretch is parted too. `TestWhatALeveeOrARoadLeavesUnclearIsRefused` has the case.

**Cost.** That refusal.

**Test.** `TestNoInflowFallsOnOrBehindAScenariosLevee` failed without the fix. The tester's script passes.
