# A slip in the bucket's prefix deleted a sealed job's input

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The pool ran for a while with a wrong prefix, and an analyst submitted the same files again. Once the prefix was right, the pool deleted the sound copies, and an old job could not be exported.

**Cause.** To that leader every object looked lost. It took the new uploads in their place, and stored those under the wrong prefix.

**Fix.** The ledger notes which bucket has the epoch's objects. A leader with another stores nothing until it has them all, and `doctor` says why. `new-epoch` gives the old bucket up. Keeping replaced objects for a while would have saved the old job, but not one that was confirmed under the wrong prefix.

**Cost.** One command and one field, from version 6 of the rules on. Until a pool has those rules, it is not guarded. A move to another bucket holds up new objects until it is complete.

**Test.** `TestASlipInTheBucketsPrefixCostsNothing`.
