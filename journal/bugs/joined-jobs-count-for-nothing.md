# Jobs that joined a set counted for nothing

A tester, a model, found this. Jobs that joined through `jobs` were neither sealed nor shared with the set, which was shown as cancelled.

**Cause.** They got no place and none of the set's settings.

**Fix,** from version 6 of the rules. Each gets its id as its place, with the set's readers and pause. The set shows the least assurance of its current jobs. `flood run` has the jobs of a folder from 0.5.0 join as a run of their own.

**Cost.** Such a folder's run makes one more request.

**Tests.** `TestEveryJobThatEntersASetHasItsTerms` fails without the fix, and the tester's script passes.
