# A job was tied to a stranger's copy of its source

The tester of the edges found this. Bob ran Alice's contract in a confidential group, one of whose machines was then banned. Alice's next job read her own result, waited for Bob's recheck, and told her his job's id.

**Cause.** A result hash was tied to the newest job of any analyst, and four messages printed that job's id.

**Fix.** A stranger's job is a source only if the export names it, or if the request names no job and the analyst knows none with that hash. The last case keeps the disputes of a script that was handed an export. A source that the job's analyst may not see is called "(another analyst's)" in every message, and in a dispute's `source`.

**Cost.** None.

**Test.** The two tests of [the deleted twin](dispute-misses-reader.md).

A reader of that fix saw that someone with whom a job is shared was told what its analyst may see. A job's view now hides each source that its reader may not see, and so does the notice in place of its report, where a tester found it next. `check-seal` knows no reader, and so now names no source. `TestAJobThatRestsOnAWrongResultFailsOnceThatIsDisputed` checks that.
