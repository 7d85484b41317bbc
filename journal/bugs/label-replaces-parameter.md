# A label took a parameter's place in a sweep's table

**Found by** the tester `clients`, a model, on 0.4.0 (3).

**How it showed.** With `--label year=2027`, variants that ran with 1990 and 2010 were shown as 2027.

**Cause.** A pool keeps parameters as labels, and of two with one name the last won.

**Fix.** `sweep submit` refuses a label that would pass for one of the sweep's own. `sweep table` refuses a variant with two values for one name, and says how to remove one. `sweep stop` and `sweep cancel` still work on such a sweep.

**Cost.** None. A new form of label for parameters would have left stored sweeps as they were.

**Test.** `TestALabelCannotPassForAParameter`.
