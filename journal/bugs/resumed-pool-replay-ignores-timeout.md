# A resumed `replay --pool` ignored `--timeout`

**Found by** a tester, a model, as a lead.

**How it showed.** The command was stopped, and run again with another `--timeout`. It went on with its job under the old limit, and said nothing. If the job had run out of time, a longer limit made a new job, and the kept work was not used.

**Cause.** The replay's note held only the job's id.

**Fix.** The note holds the limit too. If that differs, the command changes the job's limit, and resumes a job that ran out of time. A job that was paused stays so.

**Cost.** The pool changes only a paused job's limit, so the shards that are running start again.

**Test.** `TestAResumedReplayOnAPoolTakesItsNewTimeout`.
