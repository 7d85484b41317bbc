# Gateway's link collapses under files

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Over a gateway's link of 20 Mbit/s, kept files are all sent at once, cut off for being slow, and sent again.

**Cause.** `Dock.ServeHTTP` in `internal/keeper/parcels.go` gives each shipment 5 s and a second for each MiB, however well it moves and however many share the link. The leader starts a shipment for every load that is ready, up to 256 MiB for each gateway (`fetchedBytes` in `internal/coordinator/gather.go`; `storingChores` in `storing.go`). After `ErrNotShipped` it starts as many again, with no more time (`proposeCrate` in `crates.go`; `judgeUnstored` in `storing.go`).

**Test.** `scenarios/known-bug-gateways-link-collapses-under-files.py` is expected to fail.
