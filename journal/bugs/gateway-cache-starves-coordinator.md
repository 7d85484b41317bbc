# A gateway's cache filled its disk

**Found by** the testers `clients` (14, 15) and `history` (8), both models, on 0.4.0.

**How it showed.** Jobs that were run and deleted one at a time filled a disk that a gateway shared with a coordinator, and stopped the pool. On a small disk of its own, the gateway stopped serving new jobs.

**Cause.** The cache heeded only `cache_mib`, which is 16 GiB, and never the disk.

**Fix.** Before each file and once a second, the cache drops files until twice a coordinator's reserve is free. It keeps those that nobody has used for a minute only while they take less than is free beyond that. A file that still does not fit is passed on from the leader for each request.

**Cost.** A gateway with too small a disk loads the leader with every download. Another program's use of the disk can empty the cache.

**Test.** `TestTheCacheLeavesItsDiskToOthersAndServesWhatDoesNotFit`.
