# Half a sweep upgrades to sealed

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A sweep whose submission broke off on release 0.5.0 is called sealed and complete after the upgrade.

**Cause.** `gatherByLabels` in `internal/pool/ledger/sweeps.go` gives the set its `Places`, but never `MoreToCome`.

**Test.** `scenarios/known-bug-half-a-sweep-upgrades-to-sealed.py` is expected to fail.
