# Block outgrows every agent's disk

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A job never ends if the files of shards that are given out together fit on no machine, though each shard's do.

**Cause.** `levelFor` in `internal/pool/dispatch/blocksize.go` lets a block keep up to 128 MiB (`MostShardsForFiles` in `internal/pool/ledger/crates.go`), whatever the machines offer, while `DiskNeeded` in `ledger/blobs.go` admits a machine that has room for one shard's files. `cargo.add` in `internal/agent/cargo.go` gives the block back at half of the cap, and a block is never cut again.

**Test.** `scenarios/known-bug-block-outgrows-every-agents-disk.py` is expected to fail.
