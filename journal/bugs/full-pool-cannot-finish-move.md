# With nearly full disks, a move to a bucket was never confirmed

**Found by** the tester `operator`, a model, on 0.4.0 (F18).

**How it showed.** `doctor` said only that the disk was nearly full, so the operator never learnt that `objects/` could go.

**Cause.** One `switch` gave either the disks' state or the bucket's, and the disks came first.

**Fix.** The line `storage` always gives both.

**Cost.** None.

**Test.** `TestDoctorSaysThatAllIsInTheBucketOnlyIfItKnows`.
