# A breach passed through a low wall between its ends

**Found by** a tester of flood studies as a lead, and then reproduced.

**How it showed.** A scenario put a wall of 4 m at the foot of a dike of 5 m, short of the reach's inner end. The house behind it still lost $12,419 a year. With the wall 30 m further in, it lost nothing.

**Cause.** A breach joins its two ends, whatever lies between. A wall there was noticed only if it was higher than the dike. One in an end's own cell raised the breach's bottom instead.

**Fix.** The files cannot say whether such a wall is a second defence or a part of the first. So a scenario that builds over 0.2 m in a breach's way, below half the levee's height, must give that reach's curve, as one that changes its crest must. The refusal also says that the wall or the end may be moved.

**Cost.** That refusal.

**Test.** `TestNoBreachPassesThroughALowWallAtItsLeveesFoot` failed without the fix.
