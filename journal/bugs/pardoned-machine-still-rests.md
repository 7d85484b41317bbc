# A pardoned machine still rested

A model tester found this on real processes. A machine that was wrong on probation rested for ten minutes, even once the fleet turned noisy and its probation was lifted. A pool of three stood meanwhile, and `status` gave no reason.

**Cause.** Nothing ended the rest with the probation.

**Fix** (`dispatch/agents.go`). The rest holds only while the machine may not vote. It costs nothing.

**Test.** `TestAMachineWhoseProbationIsLiftedRestsNoLonger`, which fails without it.
