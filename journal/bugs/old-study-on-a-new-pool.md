# An earlier release's study on an upgraded pool cannot be exported

**Found by** a model, in running a study with release 0.7.0's command on a new pool.

**How it shows.** The study runs and seals. That release's `flood export` then says that a seal is not of version 1, and this one's says to run the study again.

**Cause.** The pool gives a job of 32 shards or more [larger pages](../larger-pages.md), and so a seal of version 2. A study is exported and verified by the frozen program of its own method, which reads only version 1.

**Why it is open.** The frozen programs would have to read version 2, or the pool keep small pages for the jobs of earlier commands. Neither has been tried.

**Meanwhile.** Run the study again with this release. Each of its jobs can still be exported by itself.

**Test.** `TestKnownBug_old_study_on_a_new_pool`, in `models/flood/proof`, which is expected to fail.
