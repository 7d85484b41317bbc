# A leader of 0.3.0 shared a private report

The tester of the operator's tools found this. In a half-upgraded pool, a private report was stored as the one that colleagues see.

**Cause.** Only a parameter marked it as private, and 0.3.0 ignores parameters that it does not know.

**Fix.** The client uses a path of its own, which older leaders refuse. An analyst cannot ask which rules are in force, so it has no safe way to tell 0.4.0 from 0.3.0.

**Cost.** A leader of 0.4.0 refuses it too. `flood run` then warns, and the web page shows each scenario's own report.

**Test.** `TestAPrivateReportIsNotSentWhereAnOlderLeaderTakesTheSharedOne` in `client`.
