# A job that was made from another left that one's group

**Found by** a tester, a model, in three ways.

**How it showed.** A set had moved from one group to another. The second group's machines then got the first one's input, if the pool made a job's lost files again, or if a sweep's stop ran a sealed variant again. And `stop --shards` ran a job of [a study from before sets](upgrade-checks-a-study-outside-its-group.md) with no group at all.

**Cause.** Such a job has another's files, but names it as no source. Each of the three paths chose a group by itself.

**Fix** (`ledger/groups.go`). A job that makes lost files goes wherever their own job may, even if 0.6.0 stored it. A rerun gets the group in which its original may run now, and is refused if its set has moved to another.

**Cost.** To cut such a sweep, first give it its earlier group again.

**Tests.** `TestLostFilesAreMadeAgainInTheGroupThatMadeThem`, `TestAnExtensionsLostFilesAreMadeAgainInItsBasesGroup`, `TestNoStopOfASweepMovesAJobToAnotherGroup` and `TestAStudyFromBeforeSetsKeepsToTheGroupThatItMovedInto`, in `internal/pool`. The tester's three scripts pass.
