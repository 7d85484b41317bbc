# An input outlived both of its jobs

A tester who checked a record of clients' requests found this on 0.4.0. Its script was lost. We reproduced it with two analysts who submit one file, and with one analyst who submits it twice at once. After both jobs were deleted, a copy stayed until the sweeps took it, which takes over an hour.

**Cause.** A file lists the packs of one upload, and a deletion freed only those.

**Fix** (`ledger/freeing.go`). From version 4 of the rules, all packs in which its holders sent a file go with it, unless something else lists them. It costs nothing to speak of.

**Test.** `TestAnInputThatWasUploadedTwiceGoesWithItsLastJob`.

A file in a pack that another job needs was [a second bug](shared-pack-keeps-deleted-files.md).
