# A new job took room that a running one had booked

**Found by** a reviewer, a model, in reading [the design of room](../booking-room.md).

**How it showed.** A job that wrote more rows than it had declared could stop halfway, since later jobs were given the room that it counted on.

**Cause.** Only the leader knew of such a booking, and the API went by the ledger.

**Fix.** The leader tells the API what each job has booked. A job whose forecast cannot fit anyway keeps out no new one.

**Cost.** A submission can be refused sooner while such a job runs.

**Test.** `TestANewJobTakesNoRoomThatARunningOneHasBookedSince`, in `internal/pool/room`.
