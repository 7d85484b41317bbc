# A repeated stop cancelled a job that was being sealed

**Found by** the tester of [an earlier fix](stop-refused-after-seal.md), a model.

**How it showed.** `stop --shards 8` on a screened job gave a shorter one. While `seal` of the longer job ran, the same command made a second shorter job, and cancelled the longer one with its outputs.

**Cause.** A stop submits a shorter job if the job has a result, and otherwise cuts the job itself. `seal` takes the result away until it ends, so the repeat went the other way.

**Fix** (`api/control.go`). A stop first looks for the job that the same stop submitted, whatever the longer job's state. If that was deleted, it submits another, which is not paused even if the longer job is.

**Cost.** One more read of the ledger for each stop. To end such a sealing, use `job cancel`, or a stop at another length.

**Test.** `TestARepeatedStopLeavesAJobThatIsBeingSealed`, in `internal/api`.
