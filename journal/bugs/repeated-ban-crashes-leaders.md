# A ban whose answer was lost crashed leader after leader

**Found by** a tester of the core, a model, on this release's code. The fix for [late retries](late-retry-undoes-unshare.md) caused it.

**How it showed.** `worker ban` repeated its request after a lost answer. The leader panicked on the repeat, and so did the next, which left the pool down.

**Cause.** The ledger ignores a repeat, and reports no error. The leader's sessions, dispatcher and referee took that for a command that had been carried out, and looked for a worker that the outcome did not name.

**Fix.** All that follows the ledger is shown an empty note in place of a repeat. Naming the worker would not have done: a late copy of a ban would then throw out a machine that has been let back in.

**Cost.** None.

**Test.** `TestALateCopyOfABanShutsNobodyOut`.
