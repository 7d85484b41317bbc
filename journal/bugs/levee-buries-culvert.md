# A culvert with an end in its road's cell passed nothing

**Found by** a tester of flood studies. 0.4.0 has it too.

**How it showed.** A scenario built an embankment with a culvert whose ends were 8 m from its line, on cells of 10 m. A house upstream lost $148,143 a year where it should lose nothing.
The same happened with a road that was in the terrain.

**Cause.** The end's cell was the crest, so the culvert's floor was too.

**Fix.** Where a scenario gives the levee's line, the side of each end is known, and the culvert is lengthened until its ends are clear. So is a breach.
A terrain does not say on which side of a crest an end belongs, so one that is over 0.5 m above the ground on both sides is refused, with the place to move it to.

**What failed.** The tester of the first fix found `culvert-ends-on-wide-road`, as the check looked only one cell out, and `culvert-lengthened-onto-bank`, where a skew end was moved out of its stream.
The check now follows falling ground for 20 m, and no end is moved uphill. `TestWhatALeveeOrARoadLeavesUnclearIsRefused` has both.

**Cost.** That refusal.

**Test.** `TestALeveeBuriesNoCulvert` and `TestACulvertThatEndsOnItsRoadIsRefused` failed without the fix. The tester's script passes.
