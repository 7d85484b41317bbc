# Upgrade checks a study outside its group

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** If a study moved into a group on release 0.5.0, idle checks give its earlier jobs and their inputs to outsiders after the upgrade.

**Cause.** `migratePairs` (`internal/pool/ledger/pairs.go`) queues every stored sealed job for checks. `wantsChecks` asks `OutsideItsGroup`, which knows only sets, and a study of 0.5.0 has none. Unlike in idle-checks-show-a-groups-result, no source of these jobs has a group.

**Fix.** As the rules rise to version 6, each ended flood job of no set gets the group of a later one that has its study's name or its contract (`migrateStudyGroups`). In a pool that comes from 0.6.0, only the first 100,000 jobs are read, since the pool stands still meanwhile.

**Cost.** A public study of 0.5.0 that has the name of the same analyst's later, confidential one is rechecked and read only in that group.

**Test.** `TestAStudyFromBeforeSetsKeepsToTheGroupThatItMovedInto`, in `internal/pool`.
