# A damaged record can make a whole store useless to a restore

Part of this bug is open. It is what the fix of [flawed-store-cannot-be-saved](flawed-store-cannot-be-saved.md) had left.

**Found by** that fix's author, a model, with the seeded test of damage.

**How it showed.** Damage hit a record such as an account or a job's settings, and no log reached back to a sound store. The restore then took an earlier ledger, or failed.

**Cause.** Those records refer to each other, and the ledger could not be loaded without any one of them.

**Fix.** The restore takes lost records from any other source, deletes what belongs to those that are still lost, and names each job that suffers. The audit log names the jobs of which nothing is left. It gives back no right that may have ended: an account comes back without its token, and a job is shared with nobody. A lost machine counts as banned, so its votes are checked again. So do the machines of a lost owner, since its next machine makes a new owner, and the two would confirm each other. A job that lacks its set or an input never runs again.

A store is still useless without its checkpoint, the pool's record or its list of files, or if it has lost the newest machines' records and their count. In a small pool one bad bit took those, since a table loses 32 KiB of records at a time. So the files of a store now have [spares](../spares.md), with which a restore mends them. It no longer reads Pebble's file of options.

**Cost.** Spares take a sixteenth of a store's room, and as much as the file for one under 64 KiB. A restore reads each file two or three times. One that has lost records reads each other source four times, and needs `--accept-loss`.

**What stays.** Damage can pass what a spare or a backup's parity mends, and the folders of earlier releases have no spares. If it then takes one of those records, the source is useless. Without the first two, nothing says which entry of the log comes next, or under which rules. More copies would only move that bound.

**What failed.** A prototype took the pool's record from another source, or else made one up. The known bug's test still failed, since the same block has the checkpoint. Where only that record was lost, the ledger loaded, but failed its own check of the machines' standings. That could be mended. But the record also has the rules, the epoch, the revoked gateways, the banned keys and the engines' faults, and an earlier copy undoes what has changed in those. It was not kept. Rebuilding the list of files was not tried.

**Tests.** `TestALostOwnerCostsItsMachinesAndNoJob`, in `internal/pool`. `TestAStoppedStoreLosesNothingToARunOfDamageInAnyFile`, in `internal/replica/kv`. `TestOneBadBitCostsASmallPoolNothing` and `TestAJobSurvivesAnyRunOfLostRecordsOrIsNamed`, in `internal/coordinator/backup`. `TestKnownBug_damaged_record_voids_a_store` fails on what stays.
