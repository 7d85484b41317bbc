# A paused sweep ran an extension

A tester, a model, found this.

**Cause.** A set passed its pause on only while more jobs were expected.

**Fix.** It is that of [cancelled-set-takes-more-jobs](cancelled-set-takes-more-jobs.md).

**Cost.** None.

**Tests.** `TestEveryJobThatEntersASetHasItsTerms` fails without the fix, and the tester's script passes.
