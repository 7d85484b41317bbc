# Damage in an unused folder of the bucket hid a sound copy

**Found by** a tester, a model, on 0.6.0.

**How it showed.** After `new-epoch`, a sealed job could not be exported.

**Cause.** The first earlier folder that had the name gave the bytes. They were hashed only afterwards, when all folders were given up at once.

**Fix.** `readAny` hashes each copy, and goes on to the next.

**Cost.** An object from an earlier folder is hashed twice.

**Test.** `TestARestoreCountsOnlySoundCopiesInABucket`.
