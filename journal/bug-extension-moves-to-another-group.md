# Extension moves to another group

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Extending a job of one group, in a study that has since moved to another, gives its inputs to the other group's machines.

**Cause.** `Placed` in `internal/pool/ledger/sets.go` spares an extension the refusal for a group that is not the set's, and then overwrites its group with the set's. That is right only for a base with no group. `withinSourcesGroup` looks at `RestsOn`, and not at `Extends`.

**Test.** `scenarios/known-bug-extension-moves-to-another-group.py` is expected to fail.
