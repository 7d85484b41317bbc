# A report's notice named a job that its reader may not see

**Found by** the tester of [the fix that hides such sources](rests-on-names-anothers-job.md).

**How it showed.** The notice in place of a shared, disputed job's report gave the id of its source.

**Cause.** The notice was not written for its reader, as the job's view is.

**Fix.** It hides the same sources.

**Cost.** None.

**Test.** `TestAJobThatRestsOnAWrongResultFailsOnceThatIsDisputed`, whose new assertion was not seen to fail without the fix. The tester's script failed before it, and passes.
