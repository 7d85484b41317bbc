# A restarted keeper knew only the first coordinators

**Found** by the tester of the operator's tools.

**How it showed.** Once those had all been replaced, it never came back.

**Cause.** It kept what it had learnt only in memory.

**Fix.** It keeps the addresses on disk, with the same code as a gateway.

**Cost.** Two small files beside its keys, and in its data folder.

**Test.** `TestARestartedKeeperFindsAPoolWhoseFoundersAreAllReplaced`, in `internal/node`.
