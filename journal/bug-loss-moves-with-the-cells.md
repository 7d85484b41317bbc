# The loss moves with the size of the cells

Open.

**Found** by [the work on weirs and steps](flood-weirs-and-steps.md). Splitting each of Muncie's cells into four moved its loss by 7%, though the ground is the same.

**Cause.** A step in the bed, and the corners of a slanting channel, cost a friction that depends on the size of the cells. Above 50 m more of it is kept on purpose, to agree with SFINCS.

**Tried.** [Mending slanting levees](bug-slanting-sloped-levee.md) brought it to 3.7%. The entry on weirs and steps has five other rules, none of them better. Nothing else was tried.

**Test.** `TestKnownBug_loss_moves_with_the_cells`.
