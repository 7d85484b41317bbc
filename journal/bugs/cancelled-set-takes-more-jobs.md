# A cancelled or paused study took more jobs

A tester, a model, found this. Once each place had a job, a cancelled study took another and ran again. A paused one ran it too.

**Cause.** Both facts were noted only while more jobs were expected.

**Fix,** from version 6 of the rules. A study's cancellation is stored by itself, until its next run. A set's pause goes to every new job, and lasts into the next run if it still shows.

**Cost.** None.

**Tests.** `TestEveryJobThatEntersASetHasItsTerms` fails without the fix, and the tester's script passes.
