# After the restore of an older release's backup, a ban still hit another machine

**Found by** a tester of the operator's tools, a model, on this release's code. It is a case that [the first fix](ban-after-restore-hits-another.md) left.

**How it showed.** A backup of 0.4.0 was restored while one of three hosts was still dead. `worker ban KEY` was refused, and `worker ban 1` hit an honest machine.

**Cause.** Ids are kept apart only under version 4 of the rules, and the rules waited for every seat, even one that no disk had filled since the restore.

**Fix.** Such a seat holds the rules back only while a coordinator of an older release answers for it.

**Cost.** A host that fills that seat later must have this release, as one that is added later must.

**Test.** `TestMembersKnowEachOthersVersions`. The rig of `TestTheRulesRiseOnlyOnceEveryCoordinatorSupportsThem` had a member with no disk, and now gives it one.
