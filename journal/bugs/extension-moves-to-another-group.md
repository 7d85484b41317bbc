# An extension moved to another group

A tester, a model, found this. A study had moved from one group to another. Extending a job of its first run gave that job's input to the second group.

**Cause.** An extension was excused from the refusal of a job whose group is not its set's.

**Fix.** From version 6 of the rules, it is not. One that 0.6.0 has stored [runs nowhere](../who-may-run-a-job.md), and says why.

**Cost.** To extend such a job, first open the study with its group again.

**Tests.** `TestAStudyIsGivenAGroupWithoutANewRunAndMovesNoJobToAnother` fails without the fix, and the tester's script passes.
