# A group's blocks were run again for a gateway that could not help

**Found by** a model, as a lead from reading the code. We showed it in a test of the coordinator, and not on real processes.

**How it showed.** A group's machines all sat behind a slow gateway. The leader took that gateway for outpaced, which has its blocks run again, though each copy had to cross the same slow link.

**Cause.** Any agent at work behind a faster gateway counted, even if it was outside the job's group, too small for the job, or on probation.

**Fix** (`coordinator/crawling.go`). Only an agent that could be given that job counts. That costs nothing.

**Test.** `TestAGroupsValueIsNotMadeAgainForAGatewayThatHasNoneOfItsMachines`.
