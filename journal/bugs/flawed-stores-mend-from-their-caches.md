# A test of flawed stores failed when they were mended

**Found by** CI, which refused a commit for it.

**How it showed.** `TestFlawsInEveryStoreStopNobodyAndRefuseARemoval` damages all three stores, and waits until the leader knows of each. Once, all three were replaced instead, and no damage was left to know of.

**Cause.** The test's, since the group did right. It reads every value before it damages the files. As a rule the last values are flushed after that, and so are in no cache. When all had been flushed before, each store had sound blocks in its cache, and sent a sound copy from there.

**Fix.** The test restarts its members before the damage, which empties their caches. It also wanted the damaged file's name in each report, which a snapshot that meets the damage first cannot give. It now wants that member's own store, and the wrong checksum.

**Test.** With one more read of all values before the damage, the old test failed 2 runs of 2, as it had in CI. The new one passed 40 of 40 under the race detector, four at once on two cores.
