# Gateways refused a restore on a host whose clock was slow

**Found by** a tester, a model, as a lead. Real processes then showed it, with a `restore` that was built to be an hour behind.

**How it showed.** A pool was restored, and then again on such a host. The gateways took it for the pool from before the first restore, and said to set the clock and restore again. That worked, and nothing was lost. A pool's first restore was not affected.

**Cause.** An epoch is a date, and gateways follow the latest.

**Fix** (`backup/restore.go`). A restore's date is later than the last one in its host's `members.toml`.

A host without that note, or one whose clock is behind the last `pool new-epoch`, still gets the refusal and its remedy. A gateway cannot tell such a pool from the one that was replaced.

**Cost.** The audit log may date a restore later than its host's clock did.

**Test.** `TestARestoreSupersedesWhatAnyNodeHasSeen`, in `internal/node`.
