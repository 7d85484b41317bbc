# A short ladder still stated too small an error

A tester, which was a model, found it. With `sizes = 2` and a `flow_factor`, a scenario gave 296,607 ± 127,663 for 15,666.

**Cause.** [The earlier fix](two-floods-state-no-ladder-error.md) was for exactly two floods. With a third, one wide band was trusted to say where the water leaps in the next.

**Fix.** No band is trusted so in a ladder of under eight floods. Its error is then very wide.

**Test.** `TestAShortLadderHasAnError`.
