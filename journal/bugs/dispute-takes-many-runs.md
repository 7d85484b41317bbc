# After a dispute, a study needed a run for each disputed job

**Found** by the model that tested flood studies. A study with two scenarios ended well at its ninth run.

**Cause.** A run forgot only the job that stopped it, and a dispute reaches every job that rests on the first.

**Fix.** A job's folder notes its id. When one job stops a run, the run asks after all of them, and forgets each that is disputed, cancelled or failed. It still stops once, so that the analyst learns that earlier results may be wrong.

**Cost.** One request for each job, when a run fails.

**Test.** `TestAResultThatStoppedTheLastRunIsComputedAfresh`.

The script that first showed it later stopped at its first run: the stand-in liars added a row to every `concat`, which a study now refuses. They change a value instead, and the script passes as it was written.
