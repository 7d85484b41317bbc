# `sweep stop` cancelled a variant's only running job

**Found by** a tester, a model, in trying [the fix for earlier extensions](sweep-cancel-leaves-work.md), which caused it.

**How it showed.** A variant was extended twice, and the second extension was cancelled. `sweep stop` exited with 0, and had cancelled the first one with its 304 accepted shards.

**Cause.** It passed over that variant, but still cancelled its earlier jobs.

**Fix.** An earlier job is cancelled only if its variant's newest was cut.

**Cost.** That extension ran on, as it did in 0.4.0, until `job stop` or `sweep cancel`. Since 0.7.0 it is [cut to the length of the other variants](stop-leaves-a-job-running.md), and keeps its first shards.

**Test.** `TestStoppingASweepKeepsTheWorkOfAnExtensionWhoseSuccessorWasCancelled`. It first asked that the extension go on, and now that its work be sealed as the variant. To cancel it fails both.
