# A reader of regrouped studies never runs

A tester, a model, found it in attacking [the rule of groups](../who-may-run-a-job.md), which caused it. Before that rule, such a job ran on any volunteer.

**How it shows.** Two public studies are later kept to different groups. A new job that reads from both is accepted, and waits for ever. Its status says why.

**Cause.** `withinSourcesGroup` refuses by the groups that the sources were submitted in, but `GroupOf` also goes by their sets.

**Fix.** The API asks `GroupFor` of each new job, and refuses one that nobody may run.

**Cost.** None.

**Test.** `TestAReaderOfStudiesThatHaveMovedIntoTwoGroupsIsRefused`, in `internal/api`.
