# Those who contradicted a faulty vouched machine stayed caught after its ban

**Found by** the script `banned-vouched-machine-is-never-checked`, which failed on a busy machine.

**How it showed.** A faulty vouched machine and a volunteer sealed a job wrong. Twenty sound machines joined, and the operator banned the faulty ones. All twenty were caught, and the job was never disputed.

**Cause.** Idle machines check a seal after one second. If the ban came later than that, each sound machine dissented from the vouched vote, and was caught. Only a new quorum could acquit it, and nobody was left to vote.

**Fix.** If a block has lost its quorum, and a ban has voided a vouched vote for its answer, its dissenters are acquitted. Their votes count again, as if that machine had never voted.

**Cost.** A true liar is free until the block has a quorum again, which catches it anew. Before the ban, one wrong job can still have many idle machines caught, as `doctor` then says.

**Test.** `TestABanClearsThoseWhoContradictedAVouchedMachine`.
