# A false dispute kept every sound machine caught

**Found by** a tester, a model. Twelve faulty volunteers overturned a right seal, and its voters were caught. The operator banned the twelve, as the manual says, but the dispute stayed and no job ran again.

**Cause.** A ban lifted a catch only if a vouched machine had decided it. Any other needed a new quorum, which nobody was left to give.

**Fix** (`ledger/arbiters.go`). From version 6 of the rules, every verdict names the machines on whose word it was given, and is lifted once all of them are banned.

**Cost.** A few more numbers in each verdict. A true liar is cleared if all who outvoted it are banned, and is caught again when that block is rechecked.

**Test.** `TestBansOfAllWhoOutvotedAMachineClearIt`.
