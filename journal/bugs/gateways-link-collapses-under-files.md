# Gateway's link collapses under files

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Over a gateway's link of 20 Mbit/s, kept files are all sent at once, cut off for being slow, and sent again.

**Cause.** `Dock.ServeHTTP` in `internal/keeper/parcels.go` gives each shipment 5 s and a second for each MiB, however well it moves and however many share the link. The leader starts a shipment for every load that is ready, up to 256 MiB for each gateway (`fetchedBytes` in `internal/coordinator/gather.go`; `storingChores` in `storing.go`). After `ErrNotShipped` it starts as many again, with no more time (`proposeCrate` in `crates.go`; `judgeUnstored` in `storing.go`).

**Fix.** A gateway ships for eight chores at once. A shipment may take any time while 8 KiB come in each 20 s. The keeper tells the gateway and the leader that it moves, so their fixed limits are gone too. [Slow links](../slow-links.md) has the figures.

**Cost.** A gateway starts at most eight shipments in a round trip to the leader. One that freezes in the middle of a small shipment is noticed after 20 s, where it was 5 s.

**Test.** `TestAGatewayShipsForOnlyAFewChoresAtOnce` and `TestAShipmentIsCutOnlyIfItStands`.
