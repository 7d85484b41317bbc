# `sweep stop` is refused at the length of a variant's base

Open.

**Found by** a tester, a model, in trying [the fix for earlier extensions](bug-sweep-cancel-leaves-work.md).

**How it shows.** Only one variant of a sealed sweep is extended, or each is extended twice. `sweep stop` then says that a job must keep more than the shards of the job that it extends, and the extensions run on. Variants before that one may already be cut. Nothing is lost.

**Cause.** The sweep's length is that of its slowest variant, which may be the base's. The ledger cuts no extension to that or less.

**Why it is open.** No code was tried. The stop would have to cancel the extension and take its base, but a sweep is made of each variant's newest job, and that is then the cancelled one.

**Test.** `bugs/sweep-stop-refused-at-base.py` is expected to fail.
