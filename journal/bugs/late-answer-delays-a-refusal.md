# A late answer delays a refusal

**Found by** a model, in reading what a fix had left. No release had it.

**How it showed.** A command could take up to 22 s to refuse, where five are promised, if its gateway's first answer took over 0.6 s.

**Cause.** The client [takes that time for the round trip](far-pool-is-called-unavailable.md), and so waits longer. A gateway that is near but had frozen for a moment looks the same.

**Fix.** The round trip is the shorter of a connection's first two, or the time of a slow dial. One late answer buys 1.1 s to confirm it, which still ends within five seconds. No extra time is left once every gateway has refused.

**Cost.** Through a proxy nearby, where the dial says nothing, commands work over a round trip of 2 s, and no longer of 2.5 s. [A client that is really far](far-client-refuses-late.md) can still refuse late.

**Tests.** `TestALateFirstAnswerDelaysNoRefusal`, `TestAFarPoolAnswersThroughAProxyNearby` and `TestAFarClientTakesThePoolsRefusalInTime`, in `client`.
