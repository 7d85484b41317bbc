# A shed in the yard flooded the building

A tester, which was a model, found it in 0.6.0. A U-shaped works was placed in its pump house, which stood in the dock that it surrounds.

**Cause.** The largest part's centroid was taken if any part covered it.

**Fix.** Only stretches within the largest outline, and within no other ring, count. There is no cost.

**Test.** `TestAShedInTheYardIsNotTheLargestPart`.
