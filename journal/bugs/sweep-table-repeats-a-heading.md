# A sweep's table repeated a heading

A tester, a model, found this in 0.6.0. A parameter and an output of one name gave two such columns, and scripts read one for the other.

**Cause.** The headings were joined unchecked.

**Fix.** A value's heading that is taken gets `output.` before it.

**Test.** `TestASweepsTableRepeatsNoHeading`.
