# A breach that was not square to its levee lost its width

**Found by** a tester, a model, who ran studies as an analyst would.

**How it showed.** With one end due north of the other across a dike at 45°, a breach of 100 m passed 252 m³/s for a weir's 482, and the loss was 33% low.

**Cause.** A breach has a link for each cell of its width. They were laid at right angles to the line between its ends, and dropped where they missed the levee. One link was left, whose cells could not carry the flow.

**Fix.** Each link slides along that line to the levee's foot, so they follow a levee that slants or curves. The breach passes 496 m³/s.

**Cost.** None.

**Test.** `TestABreachPassesAWeirsFlowHoweverItsLeveeRuns`.
