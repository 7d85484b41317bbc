# Water that was equally deep in every year was mapped too shallow

**Found** by the model that tested flood studies. In full mode a sea of 5 m had 2.5 m on the 10-year map.

**Cause.** A cell's only mark was that depth, and its years all fell in the bin below, which reached down to dry ground.

**Fix.** Each cell has a mark 2 cm under its least depth in the references. Counting a depth equal to a mark as above it would not do, since rounding puts a steady creek on both sides.

**Cost.** One counter for each cell that is always wet.

**Test.** `TestWaterThatIsTheSameEveryYearHasItsDepthOnEveryMap`.
