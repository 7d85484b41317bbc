# A sweep with two labels of one name had no table

**Found by** the tester of the clients, a model, as a lead on [an earlier fix](label-replaces-parameter.md).

**How it showed.** `sweep submit --label a=1 --label a=2` was accepted, and `sweep table` then refused the sweep.

**Cause.** The submission compared labels only with parameters, and the table with each other too.

**Fix.** The submission refuses them, before any job is made.

**Cost.** None.

**Test.** `TestASweepWhoseTableWouldBeRefusedIsNotSubmitted`.
