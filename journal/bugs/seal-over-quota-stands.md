# `seal` over quota never ended

A tester who checked a record of clients' requests found this on 0.4.0, and a reader of the code had suspected it. The script was lost. On real processes it took a screening job with 700 shards screened and 3,500 first votes of novices beyond them,
a pause, a tiny quota, a resume and `seal`. No block was run after that. Jobs that were already screened, or had few open blocks, sealed slowly but surely, so the tester may have had a shorter way that we missed.

**Cause.** A job over quota runs only its lowest shards. `seal` put those at the back of the backlog, and the 2,048 places for its tasks were held by later blocks that might not run.

**Fix** (`dispatch/backlog.go`). The backlog is kept in order, and the blocks that a confined job may run get their tasks whatever else is open. It costs nothing to speak of.

**Test.** `TestAJobThatIsShortOfRoomIsSealedFromItsLowestShards`.
