# The check of a wall missed how often it is topped

**Found by** a reviewer, a model, in reading [the check's record](../flood-walls.md).

**How it showed.** A sea wall that follows the ground clips a hollow, which only smaller cells show. They cut its benefit by 1.7%, but the check's three floods agreed exactly, and it stated no error.

**Cause.** Floods that top a wall on both sizes of cell, or on neither, say nothing of the first one that does.

**Fix.** The study finds that flood on each size, by halving its return period seven times. The difference in its chance, times what the wall saves there, joins the change's error. It looks at the one topping that takes back most of the benefit, if that is over 2% of the change.

**Cost.** Seven floods on whole cells and seven on halves, each after the last.

**Test.** `TestTheErrorOfAWallTakesInHowOftenItIsTopped`.
