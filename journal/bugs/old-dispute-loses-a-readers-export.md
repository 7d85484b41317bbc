# The reader of a deleted, disputed job could no longer be exported

**Found by** a tester, a model. Once 3 million more blocks were sealed, `export --disputed` of the reader failed for good.

**Cause and fix.** Its source was [buried without a look at its readers](disputed-job-is-buried-with-its-files.md). It now stays while one of them reads its files.

**Test.** `TestLives`.
