# `restore` could not use a surviving folder that was read-only or full

**Found by** a tester of the operator's tools.

**How it showed.** The last disk had gone read-only, as ext4 does after an error. `restore` said that it could not lock it. On a full disk, opening the store failed.

**Cause.** The survivor was opened as a coordinator opens its own folder, which locks, syncs and tidies it.

**Fix.** Its log, store and objects are opened through a file system that drops those writes. It is still locked if it can be, which keeps a running coordinator's folder from being read.

**Cost.** None.

**Test.** `TestSalvageFromADiskThatHasBecomeReadOnly`, in `internal/replica`. The tester's script passes on a read-only and on a full mount.
