# A stopped replay in Node exited as a mismatch

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** Ctrl-C during a chain's replay gave exit code 1, and left the temporary folder.

**Cause.** Threads went on writing into the folder while it was removed, and the error was not caught.

**Fix.** The folder is renamed first, and a failure to remove it is ignored.

**Cost.** None.

**Test.** `replayer/test/store.test.js`.
