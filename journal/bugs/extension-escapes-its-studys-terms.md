# An extension escaped its study's terms

A tester, a model, found this. A study was shown as sealed at `strict`, though its extension had run at `standard`. A cancelled study took an extension too, and a paused sweep ran one.

**Cause.** Extensions were excused from the set's assurance, cancellation and pause.

**Fix,** from version 6 of the rules. They are not. An extension that cannot have the set's assurance is refused. A cancelled sweep still takes one, since it has no next run.

**Cost.** To extend a job of a cancelled study, run the study again first.

**Tests.** `TestEveryJobThatEntersASetHasItsTerms` fails without the fix, and the tester's script passes.
