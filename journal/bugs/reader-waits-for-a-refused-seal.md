# A reader waited for a seal that was always refused

**Found by** a tester, a model. Release 0.6.0 has it too. A study's job was screened, and the study then got a group. A `standard` job that read it ran, and waited for ever, since `seal` refused its source.

**Cause.** That refusal was from when the seal's runs would have gone to any machine.

**Fix** (`ledger/control.go`). From version 6 of the rules the job can be sealed. It runs in the study's group, and the study's next run does not cancel it. One that had [another group](seal-runs-in-the-studys-former-group.md) is still refused.

**Test.** `TestAStudysEarlierScreenedJobIsSealedInsideItsNewGroup`.
