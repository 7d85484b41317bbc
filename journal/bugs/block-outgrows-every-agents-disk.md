# Block outgrows every agent's disk

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A job never ends if the files of shards that are given out together fit on no machine, though each shard's do.

**Cause.** `levelFor` in `internal/pool/dispatch/blocksize.go` lets a block keep up to 128 MiB (`MostShardsForFiles` in `internal/pool/ledger/crates.go`), whatever the machines offer, while `DiskNeeded` in `ledger/blobs.go` admits a machine that has room for one shard's files. `cargo.add` in `internal/agent/cargo.go` gives the block back at half of the cap, and a block is never cut again.

**Fix.** A block's largest possible files may take a quarter of the disk of its first voter, and of most agents in the leader's sample of the fleet, with three owners among them. At first it had to fit them all, and a tester saw one small disk double a job's time. While fewer than three suit the job, a block has one shard. One that comes back from a smaller disk before it has a vote is cut again. [One that has a vote](voted-block-outgrows-shrunken-disks.md) is not.

**Cost.** Where most agents lend under 512 MiB, jobs that keep files get smaller blocks, and so take more votes.

**Test.** `TestBlocksAreCutToTheDisksThatAgentsLend` and `TestOneSmallDiskDoesNotShrinkEveryBlock`.
