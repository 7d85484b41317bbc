# A `flow_factor` below 1 fell off the ladder

**Found by** a tester, a model, who compared fast mode with full mode.

**How it showed.** At 0.3 the loss was 3.7 times the true one, and a cell that is wet in 0.2% of years was mapped at 100%.

**Cause.** A scenario added floods above the ladder, but none below it. So most of its years were extrapolated from the lowest two.

**Fix.** It adds floods at both ends, in the ladder's own steps.

**Cost.** One more job for such a scenario, of at most as many floods as the ladder has.

**Test.** `TestAScenarioWithFarSmallerFloodsSolvesThem`.
