# Other languages' errors reached a model

A tester, a model, found this in 0.6.0. `#NV` and `Err:502` were passed on, and read as 0.

**Cause.** The pattern knew only English errors.

**Fix.** [A column of numbers holds only numbers](table-passes-formatted-numbers.md). In other columns an error is known by its form, in any language.

**Test.** `TestNoFormattedNumberOrErrorReachesAModel`.
