# A gateway from `add-host` never found a pool whose coordinators had moved

**Found by** a tester of the operator's tools, a model, on this release's code.

**How it showed.** All three coordinators moved, one at a time. A gateway that was added afterwards had only the old addresses.

**Cause.** `add-host` took them from `pool.toml`, which a move does not change.

**Fix.** It takes each from that coordinator's own `node.toml` in the operator's folder. The guide says to change that copy too.

**Cost.** None.

**Test.** `TestAnAddedHostIsToldWhereACoordinatorHasMoved`.
