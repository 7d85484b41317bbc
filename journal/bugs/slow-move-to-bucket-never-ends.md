# A move to a bucket over a slow uplink never ended

**Found by** a tester of the operator's tools, a model, on this release's code. [The fix for slow rejoins](slow-rejoin-never-ends.md) had covered only reads from a peer.

**How it showed.** At 10 Mbit/s, 479 MiB had been sent after 400 s, and the bucket had 1 MiB of 80.

**Cause.** Eight copies shared the link, and each had the time that it needs at 8 Mbit/s. They ran out of it together, and began again.

**Fix.** A copy that runs out of time doubles that of the next ones, up to 64 times, [as all transfers now do](slow-bucket-job-never-moves.md). A limit on silence would not do here: buffers take megabytes of an upload at once, and then hide its progress.

**Cost.** The first tries on a slow link are wasted. After a long outage, one stuck copy may wait 20 minutes.

**Test.** `TestAMoveToABucketEndsThoughEachCopyTakesLongerThanAPutMay`.
