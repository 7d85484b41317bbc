# A false dispute kept every sound machine caught

**Found by** a tester, a model. Twelve faulty volunteers overturned a right seal, and its voters were caught. The operator banned the twelve, as the manual says, but the dispute stayed and no job ran again.

**Cause.** A ban lifted a catch only if a vouched machine had decided it. Any other needed a new quorum, which nobody was left to give.

**Fix** (`ledger/arbiters.go`). From version 6 of the rules, every verdict names the machines on whose word it was given, and its probation ends once all of them are banned. Its old votes stay void until a fresh quorum shows that it was right.
We first lifted the whole verdict. A tester showed that bans alone could then restore a wrong seal, on its liars' old votes.

**Cost.** A few more numbers in each verdict. A true liar is spared its probation if all who outvoted it are banned.

**Test.** `TestBansOfAllWhoOutvotedAMachineClearIt`.
