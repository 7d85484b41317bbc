# An earlier release's study on an upgraded pool could not be exported

**Found by** a model, in running a study with release 0.7.0's command on a new pool.

**How it shows.** The study runs and seals. That release's `flood export` then says that a seal is not of version 1, and this one's says to run the study again.

**Cause.** The pool gives a job of 32 shards or more [larger pages](../larger-pages.md), and so a seal of version 2. A study is exported and verified by the frozen program of its own method, which reads only version 1.

**Fix.** A job that an earlier command submits or extends keeps small pages. The pool knows such a command by a header that it sends. That also lets it replay its own jobs, and needs no change to the frozen programs. If this release's command extends one of such a study's jobs, and the study then uses it, `flood export` says to run the study again.

**Tests.** `TestAnOldCommandsJobHasAnExportThatItCanRead`, in `internal/api`, and `TestAnEarlierStudyWithLaterSealsIsNotSaidToHaveChanged`, in `models/flood/proof`.
