# To unvouch a faulty machine had every sound one caught

**Found by** a tester, a model. `doctor` had named a vouched machine that twelve sound ones contradicted. After `worker unvouch`, all twelve were caught, `doctor` was silent, and no job ran.

**Cause.** A vote stays vouched after its machine no longer is, so it still won. But the rule that [spares those who object](wrong-vouched-job-catches-the-fleet.md) asked only about the machine, and so did `doctor`.

**Fix** (`ledger/objections.go`). That rule asks about the vote too. The pool's record lists the machines that have objections, and `doctor` names those.
The same tester had a lead that a source's dispute ended that protection too. It did, and now only the job's own does.

**Tests.** `TestUnvouchingAFaultyMachineCatchesNobody` and `TestASourcesDisputeGetsNobodyCaughtOnAVouchedMachinesWord`.
