# Variants from 0.5.0's program missed their sweep's terms

A tester, a model, found this. They joined a paused and shared sweep, but ran at once and were hidden from its reader.

**Cause.** A job was put into the sweep that its labels name only after it had been made.

**Fix,** from version 6 of the rules. If that sweep exists, the labels are turned into a place first, and the job enters as any other does.

**Cost.** A job whose labels name a taken place of a sweep, with another contract, is refused.

**Tests.** `TestEveryJobThatEntersASetHasItsTerms` fails without the fix, and the tester's script passes.
