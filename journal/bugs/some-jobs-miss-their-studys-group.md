# Some jobs missed the group that their study got later

**Found by** a reviewer, a model, in reading the code.

**How it showed.** Checks of two kinds of job could run outside their study's group: one of [a study from before sets](upgrade-checks-a-study-outside-its-group.md) that came after a pool's first 100,000 jobs, and one that was deleted before its study got the group.

**Cause.** The upgrade stopped reading there. A deleted job kept the group that its set had then, and had no other once the set was gone.

**Fix.** The upgrade reads every job's record, in one pass. A deleted job remembers its set, which passes each new group on to it.

**Cost.** The pool stands still for that pass, once. A deleted job of a set keeps one entry in the index. A job that 0.6.0 has buried no longer names its set, but none of its own shards can run again.

**Tests.** `TestAnUpgradeFindsAnOldStudyBehindManyJobs` and `TestAJobThatWasDeletedKeepsToTheGroupThatItsStudyGetsLater`, in `internal/pool`.
