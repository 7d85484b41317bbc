# `flood solve` raised the sea with a scenario's flow

**Found** as a lead by the model that tested flood studies. On `flood init --basin`, the 100-year flood of a scenario with `flow_factor = 1.5` had a sea of 2.55 m, for the baseline's 2.22 m.

**Cause.** The sea and the rain were taken at their medians for the flow after the factor, as if the year were a rarer one. A study's years apply the factor to the river alone.

**Fix.** The factor is applied last. It costs nothing.

**Test.** The end of `cmd/tidepool/testdata/script/flood_solve.txtar`.
