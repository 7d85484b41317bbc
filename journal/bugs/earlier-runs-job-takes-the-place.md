# A job of an earlier run took a place in the latest

A tester, a model, found this. Stopping or extending a job of a study's earlier run made the new job current. `seal` then passed over the real one, and the study was called sealed.

**Cause.** Every new job took its place, whatever it was made from.

**Fix,** from version 6 of the rules. A job that is made from another becomes current only if that one is of the latest run, and does the same work as the place's current job.

**Cost.** None.

**Tests.** `TestAJobOfAnEarlierRunPassesOnNoPlace` fails without the fix, and the tester's script passes.
