# A gateway refused a new pool that had new keys

**Found by** a tester of the operator's tools, a model, on this release's code. The guards against [a second founding](first-coordinator-founds-again.md) caused it.

**How it showed.** After a trial, the operator ran `init` again and emptied the coordinators' data. The gateway refused the new pool for good, as a second one "with the same keys".

**Cause.** The notes of a pool in `founded.v1`, `members.toml` and `added.toml` did not say whose they were.

**Fix.** Each has the pin that its pool began with, which `replace-keys` does not change. A note of another pool is ignored.

**Cost.** None.

**Test.** `TestNewKeysFromInitStartANewPoolBesideTheOldNotes`.
