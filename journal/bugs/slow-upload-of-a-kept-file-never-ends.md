# Slow upload of a kept file never ends

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A volunteer's upload that takes over ten minutes is thrown away, and asked for again for ever.

**Cause.** `dropOldParcels` in `internal/gateway/parcels.go` drops each piece ten minutes after it came (`parcelLife`, which "outlasts any upload"), though its upload is under way. The leader allows a cargo a second for each 64 KiB (`timeForFiles` in `internal/coordinator/crates.go`), and is not told. The shipment comes out short, and `judgeUnstored` in `storing.go` starts the upload from its first byte.

**Fix.** The gateway's timer is deleted. It was for pieces that reached the leader after their session had ended, and the leader now drops those itself. So parcels also outlast a long outage of the bucket.

**Cost.** Under a leader of release 0.6.0, such pieces stay in the gateway's memory until the leader changes. All parcels together take 512 MiB at most.

**Test.** `TestParcelsOutlastASlowUpload` and `TestTheParcelOfASessionThatHasEndedIsDropped`.
