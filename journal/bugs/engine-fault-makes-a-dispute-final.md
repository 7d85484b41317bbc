# A false dispute could not be lifted in a job that distrusted an engine

**Found by** a tester, a model. The operator banned the machines behind a false dispute, but none of the job's blocks ran again.

**Cause.** A disputed job that distrusts an engine got no runs, which saves running all of it again in vain. That rule was from when every dispute was for good.

**Fix** (`dispatch/work.go`). It gets runs again once all who contradicted its seal are banned.

**Test.** `TestAFalseDisputeIsLiftedInAJobThatDistrustsAnEngine`.
