# `sweep stop` was refused at the length of a variant's base

**Found by** a tester, a model, in trying [the fix for earlier extensions](sweep-cancel-leaves-work.md).

**How it showed.** Only one variant of a sealed sweep is extended, or each is extended twice. `sweep stop` then says that a job must keep more than the shards of the job that it extends, and the extensions run on. Variants before that one may already be cut. Nothing is lost.

**Cause.** The sweep's length is that of its slowest variant, which may be the base's. The ledger cuts no extension to that or less.

**Fix.** The ledger now stops [the whole set](../sets-of-jobs.md) in one entry, and records which job holds each variant's place. At the length of a base it cancels the extension, and gives the place back to the base. A variant's progress is that of its furthest extension, and that is the one that is cut.

**Test.** `scenarios/sweep-stop-refused-at-base.py` failed on 0.5.0. `TestStoppingASweepAtTheLengthOfABaseTakesThatBase` and the two tests after it cover the rules.
