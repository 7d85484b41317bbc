# An export of many tiles failed to verify

A tester, which was a model, found it in 0.6.0. A study of 2,000 tiles with long paths was exported, and `verify` then said "unexpected EOF".

**Cause.** The reader took only 1 MiB of the manifest, and the writer had no limit.

**Fix.** Both have the same limits, which are twice what a study's tiles and maps can need. The frozen program of method 4 reads as much, so such exports of 0.6.0 verify too.

**Test.** `TestALongManifestVerifies`.
