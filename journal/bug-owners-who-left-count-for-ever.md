# Owners who have left still count

**Found by** a tester of the trust and ledger fixes, a model.

**How it showed.** Three of five owners ran `leave`. The other two ran every shard, and none was accepted.

**Cause.** The pool counts absent owners, so that hiding them does not shrink a quorum, and `leave` tells it nothing.

**Fix.** Open. Absent owners are now forgotten after three days, and `status` says so. What is left to try is that `leave` tells the pool.

**Cost.** Such a pool waits three days.

**Test.** `bugs/owners-who-left-count-for-ever.py`, expected to fail.
