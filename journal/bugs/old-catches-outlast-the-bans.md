# Bans cleared nobody whom 0.6.0 had caught

**Found by** a tester, a model, as what [the fix for false disputes](false-dispute-keeps-the-fleet-caught.md) left. No job ran after the upgrade and the bans.

**Cause.** The upgrade put only vouched machines' names in the old verdicts.

**Fix** (`ledger/arbiters.go`). It takes the volunteers' names from the verdict's block. If 0.6.0 has dropped that block, nothing records them, and the machine serves its probation beside new ones.

**Test.** `TestBansClearAMachineThatEarlierRulesCaught`.
