# A job never ended after a ban and an unban

A tester who checked a record of clients' requests found this on 0.4.0. Its script was lost, so we reproduced it from the name: ban and unban the only vouched machine during a `vouched` job. All shards counted as accepted, the job never sealed, and `status` gave no reason.
A `strict` job on three owners did the same.

**Cause.** A ban voids a machine's votes for good, and a machine could vote only once on a block.

**Fix.** From version 4 of the rules, a void vote gives way to a new one once the ban is lifted, or a vouched machine has served its probation (`lapsed` in `ledger/votes.go`). The machine must be drawn afresh. The vote that it was caught on stays.

**Cost.** An unban has the machine's blocks counted again.

**Tests.** `TestAnUnbannedMachineVotesAgainWhereNoOtherCan`, `TestAnAnswerFromBeforeABanIsNotRevived`, and the transcript `vouched-votes-anew.txt`.
