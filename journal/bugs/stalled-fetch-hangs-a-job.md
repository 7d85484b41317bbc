# A stalled fetch hung a job

**Found by** a tester, a model.

**How it showed.** One connection from a gateway to the leader stood still in the middle of a file. The job that needed it never ran, and gave no reason.

**Cause.** That fetch had no limit on silence, and every agent's request waited for it.

**Fix.** After 30 s of silence in a file, the gateway goes on over a new connection. The time doubles after each try that brings nothing, so a slow bucket still gets through.

**Cost.** A leader that takes [over ten minutes](gateway-cuts-a-slow-buckets-read.md) to read a file starts on it several times.

**Test.** `TestAFetchGoesOnWhereItBrokeOrStoodStill`, in `internal/gateway`.
