# A draft barred a group until the pool was upgraded

A tester, a model, found this. [A fix](draft-runs-on-outside-the-group.md) caused it. A pool that has not raised its rules refuses to give the draft's set a group, so the study could not be run.

**Fix.** There the draft is cancelled instead, if it has not ended. The first run after the upgrade gives it the group. That costs nothing.

**Tests.** `TestAPoolThatCannotRegroupADraftHasItCancelled` fails without the fix, and the tester's script passes.
