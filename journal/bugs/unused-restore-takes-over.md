# An unused restore took the pool over when one disk was replaced

[One timeline](../timeline.md) has since replaced this fix.

**Found by** a tester of the operator's tools, a model, on this release's code.

**How it showed.** One coordinator ran on a restore that had never served: the operator had restored onto one new disk, or on two hosts, or had given the restore up when the others came back. The pool worked without it. Then another coordinator's disk was emptied. It joined the restore, which made a majority, and all since the backup was gone without a halt. `doctor` had only said that the leader did not hear from a node that ran.

**Cause.** A restore that waited for its majority admitted any empty disk, whatever it heard from its other coordinators. Gateways took its later epoch for the operator's word.

**Fix** (`replica/rivals.go`). A waiting restore admits nobody while one of its coordinators was last heard on another group's disk. Once that group has a leader, it admits nobody for good, and its `members.toml` leads back to that group. Both facts are in its roster, so no restart forgets them. `doctor` names such a coordinator.

A first version looked only at peers that were up, so stopping the last good coordinator let the restore take over.

**A second bug**, found by reading and shown by two of the tests. The rule that moves a stranded founder to the group that has a leader applied to every member. So beside an unused restore, a new disk left the pool as soon as it was admitted, for ever, and between two restores it never settled. The rule now applies only in a group that still has its founding roster.

A second version forgot the pool when the only coordinator that it had heard got a new disk. It now also waits for that one's silent peers.

**What remains.** [A restore that has heard nobody](unheard-restore-takes-over.md) takes the first empty disks.

**Cost.** A restore that is started before the old pool has stopped must be made again. So must one that has heard a survivor, if that host or a silent peer of it is gone for good. With a silent peer, a restore waits 3 s after its start. The roster has two new fields, which only a waiting restore sets.

**Tests.** Those in `internal/node/unused_restore_test.go`.
