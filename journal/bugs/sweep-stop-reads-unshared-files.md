# A sweep's stop read files that were no longer shared

A tester, a model, found this. `sweep stop` made and sealed new jobs from a colleague's files after the share had ended. `seal` gave new work on them too.

**Cause.** Only a submission asked whether its analyst may still read them.

**Fix** (`api/sets.go`, `api/control.go`). A set's stop asks for each job that it runs again, and a seal for each that it reopens.

**Cost.** None.

**Tests.** `TestAnEndedShareGivesNoNewWorkButAKeyStillFindsItsJob` fails without the fix, and the tester's script passes.
