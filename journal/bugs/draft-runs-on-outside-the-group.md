# A draft ran on outside its study's group

A tester, a model, found this. An interrupted draft went on running on any volunteer after the study had been run with `pool.group`.

**Cause.** A draft is a set of its own, and only the set that was being run heard of the group.

**Fix.** A run of either gives the other's set the group too. That needed a new key of `PATCH`, `group`, since opening that set again would begin a run and drop its report.

**Cost.** A run with a group asks the pool one or two things more, if the study has a draft.

**Tests.** `TestAGroupWithdrawsTheJobsOfAStudysDraftToo` fails without the fix, and the tester's script passes.
