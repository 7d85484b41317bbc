# Readers of lost files hold the fleet

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Jobs that read lost files can take every slot of the fleet while they wait, so that those files are not made again and other jobs stand still.

**Cause.** `needsRuns` (`internal/pool/dispatch/work.go`) holds a reader back only for `Job.AwaitedFiles`, which is a source that is being sealed, and not one that has a mender. The gateway answers 503 for a lost file, so each shard keeps its slot for the agent's `fetchPatience`.

**Fix.** While a job has a mender, the readers of its files lose their leases, and get none for runs, rechecks or checks. The leader remembers them, since a deleted mender no longer names its job.

**Cost.** A reader waits even if it needs none of the files that are lost, and loses its running shards.

**Test.** `TestAReaderOfLostFilesGetsNoLeaseUntilTheyAreBack`.
