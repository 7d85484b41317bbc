# Deleting a job threw away what its failed extension had kept

**Found by** a tester, a model. The deletion of a job of 20 shards cost its failed extension 180 more, without a word.

**Cause.** The extension's first shards are its base's sums. `checkDeletion` refused for any other open extension, but made an exception for this one.

**Fix.** The exception is gone. The refusal names the extension, which can be stopped or deleted first.

**Cost.** That deletion takes one more command.

**Tests.** `TestLives` and `TestABaseOutlivesItsFailedExtension`.
