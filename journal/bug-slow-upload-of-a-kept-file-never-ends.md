# Slow upload of a kept file never ends

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A volunteer's upload that takes over ten minutes is thrown away, and asked for again for ever.

**Cause.** `dropOldParcels` in `internal/gateway/parcels.go` drops each piece ten minutes after it came (`parcelLife`, which "outlasts any upload"), though its upload is under way. The leader allows a cargo a second for each 64 KiB (`timeForFiles` in `internal/coordinator/crates.go`), and is not told. The shipment comes out short, and `judgeUnstored` in `storing.go` starts the upload from its first byte.

**Test.** `TestKnownBug_slow_upload_of_a_kept_file_never_ends`, in `internal/gateway`, is expected to fail.
It drives only the gateway's clock, since the story takes 13 minutes on real processes.
