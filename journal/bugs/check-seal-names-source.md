# `check-seal` named a job that its caller may not see

**Found by** a tester, a model, as a lead that it had no time to try. The test below then showed it.

**How it showed.** If a job shared the dispute of a job that it rests on, anyone with its export was told that job's id.

**Cause.** The answer was made as for the job's own analyst.

**Fix.** It says that the block is a source's, and names none. The signature never covered the name.

**Test.** `TestNeitherDeletionNorAnEarlierExportOrReportHidesADispute`.
