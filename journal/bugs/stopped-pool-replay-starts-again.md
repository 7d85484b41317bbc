# A stopped `replay --pool` submitted a second job

**Found by** a tester, a model, as a lead that it had no time to try. The test below then showed it.

**How it showed.** The guide says that a stopped replay goes on from where it was. With `--pool`, the same command ran the whole job again beside the first.

**Cause.** Nothing remembered the first job.

**Fix.** The command keeps the job's id beside the records of local replays, until it has a verdict. It goes on with that job, unless that is gone, failed, cancelled, disputed or of another group. Looking for a job with the same contract lost, since a later replay would then never be a new one.

**Test.** `TestAStoppedReplayOnAPoolGoesOnWithItsJob`.
