# A restore took over beside a coordinator that had moved

**Found by** a tester, a model, in trying [the fix for unused restores](unused-restore-takes-over.md).

**How it showed.** Two coordinators had new addresses, which the third's settings lacked. A backup was restored there with `--replace-pool`, while they served. It took the next emptied disk, and a sealed job was gone without a halt.

**Cause.** A coordinator counted as a rival only at its seat's address, though an empty disk is seated by name.

**Fix** (`replica/rivals.go`). The name alone counts.

**Cost.** A restore that reuses a host of the old pool waits while the others still run and reach it, even if their names have gone to new hosts.

**Test.** `TestARestoreWaitsForARivalThatHasMoved` failed without the fix. The tester's script passes, also with `--survivor` and its control.
