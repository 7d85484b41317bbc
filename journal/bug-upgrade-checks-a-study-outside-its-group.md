# Upgrade checks a study outside its group

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** If a study moved into a group on release 0.5.0, idle checks give its earlier jobs and their inputs to outsiders after the upgrade.

**Cause.** `migratePairs` (`internal/pool/ledger/pairs.go`) queues every stored sealed job for checks. `wantsChecks` asks `OutsideItsGroup`, which knows only sets, and a study of 0.5.0 has none. Unlike in idle-checks-show-a-groups-result, no source of these jobs has a group.

**Test.** `scenarios/known-bug-upgrade-checks-a-study-outside-its-group.py` is expected to fail.
