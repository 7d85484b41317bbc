# A drawn `flow_factor` missed the fixed inflows

**Found** as a lead by a tester, a model, who read the code, and reproduced here.

**How it showed.** A house beside a tributary with a flow of its own was damaged in all years or in none, whatever factor they drew.

**Cause.** Such flows were multiplied once, by the mean factor.

**Fix.** Full mode gives them each year's factor. Fast mode interpolates in one size, and so cannot. It refuses the combination, and names both ways out.

**Cost.** Such a study needs `mode = "full"`, or one number.

**Test.** `TestADrawnFlowFactorMultipliesFixedFlowsToo`.
