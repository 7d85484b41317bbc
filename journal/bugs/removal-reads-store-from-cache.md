# A pool shrank to a coordinator whose store was damaged

**Found by** a tester of the operator's tools, a model, in trying [the fix for the log](removal-counts-damaged-log.md).

**How it showed.** One bit flipped in a blob file or the manifest of one coordinator's store. The other two were removed and wiped. After its next start it did not serve, and `restore` refused its folder.

**Cause.** The check scanned the open store. Pebble answered from its cache, and reads its manifest only at a start. The daily scrub had the same fault.

**Fix** (`replica/storecheck.go`). Both now read every block of the store's tables and blob files. The manifest and options are compared with a checksum of what was written to them (`summingfs.go`), since a reader cannot tell a damaged last record from one that is being written. Damage that the removal's check finds no longer stops a pool of two. Nor does the scrub stop a pool of one or two, unless a reader would meet the damage.

**Cost.** The scrub also reads dead values that are still in the files. Like all checks, it reads through the system's page cache.

**Tests.** `TestACheckFindsDamageThatTheCacheHides` and `TestASoundStorePassesItsCheckBesideTheWriter`. The tester's script passes, also with `--manifest`, `--cold` and its control.
