# Sound export fails a check

**Found by** a reviewer, a model, in reading [an earlier record](node-refuses-a-large-function.md).

**How it shows.** The replayer for Node gives no verdict on a kernel with a very large function.

**Cause.** Its check for NaN after each operation takes the function past V8's limit.

**Fix.** In a function that the checks would take past that limit, each is a call. Other functions are as before.

**Test.** `replayer/test/submitted.test.js` runs such a function, and checks its NaN.

This does not touch another way for a sound export to fail: after [a wrong clock](admins-clock-disowns-seals.md), a deleted job's seal can fall outside its key's period.
