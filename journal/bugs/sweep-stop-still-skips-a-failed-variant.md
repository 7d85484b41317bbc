# A sweep's stop passed over a failed extension

A tester, a model, found this. [A fix](sweep-stop-skips-a-failed-variant.md) had left it. At its base's length or less, such a variant could not be cut, and stayed failed.

**Fix.** It is planned as any other: its base takes its place, or it is run again shorter. That costs nothing.

**Tests.** `TestStoppingASweepTakesAFailedExtensionBackToItsBase` fails without the fix, and the tester's script passes.
