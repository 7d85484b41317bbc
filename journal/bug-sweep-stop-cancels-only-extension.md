# `sweep stop` cancelled a variant's only running job

**Found by** a tester, a model, in trying [the fix for earlier extensions](bug-sweep-cancel-leaves-work.md), which caused it.

**How it showed.** A variant was extended twice, and the second extension was cancelled. `sweep stop` exited with 0, and had cancelled the first one with its 304 accepted shards.

**Cause.** It passed over that variant, but still cancelled its earlier jobs.

**Fix.** An earlier job is cancelled only if its variant's newest was cut.

**Cost.** That extension runs on, as it did in 0.4.0, until `job stop` or `sweep cancel`.

**Test.** `TestStoppingASweepKeepsTheOnlyRunningJobOfAVariantThatItDoesNotCut` failed without the fix.
