# Two floods stated no error of the ladder

A tester, which was a model, found it in attacking [the list of errors](../flood-errors.md). With `sizes = 2` and no extra ones, a study gave 80,593 ± 2,650 for 18,400.

**Cause.** A band's error comes from its neighbours, and this one had none.

**Fix.** Its water may then lie anywhere between the two floods'. That error is very wide: 600,000 in this study.

**Test.** `TestAShortLadderHasAnError`.
