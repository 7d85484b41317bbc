# A job of maps never moved with a slow uplink to the bucket

**Found by** a tester of the operator's tools, a model.

**How it showed.** At 10 Mbit/s, a job of 24 maps of 2 MB had accepted nothing after 150 s and 184 MB. A restore into a bucket at 3 Mbit/s failed on its first pack.

**Cause.** All values shared the link, and each had the time that it needs at 8 Mbit/s. They ran out of it together, and began again. [The fix for a slow move](slow-move-to-bucket-never-ends.md) had covered only the copying of missing objects.

**Fix** (`objects/pace.go`). Every put, read and copy that runs out of time now gives the next ones two to four times as long as it took, up to 64 times the usual, with or without a bucket. So does a task that no pair of keepers has ended in time. Five minutes without a slow transfer undo that. A put or a read raises nothing while the store does not answer small requests either, so an outage is still told at once. A restore tries again with more time.
A larger job then still stood, since the bucket's library waits only a minute for an answer. That limit is off, and a keeper's reads from a bucket have only its task's limit.

**Cost.** The first tries on a slow link are wasted: the tester's job sent 106 MB to store 57. With reads and writes on one link of 15 Mbit/s, a job of 60 maps sent 1,096 MB, and was sealed after ten minutes. For five minutes after a slow spell, a transfer that hangs is given up later.

**Test.** `TestTransfersThatShareASlowLinkComeToAnEnd` and `TestARestoreOutwaitsASlowBucket`, and the tester's script. The keepers' time was tried only on real processes.
