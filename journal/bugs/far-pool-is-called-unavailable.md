# Far pool is called unavailable

**Found by** a reviewer, a model, in reading [an earlier record](half-second-link-fails-every-command.md).

**How it shows.** Over a round trip of more than about 650 ms, commands other than `wait` can call a sound pool unavailable.

**Cause.** A command has five seconds in all, and opening a tunnel takes several round trips.

**Fix.** The client times each new connection's first answer. For what the round trip has over 0.6 s, up to 3 s, a call gets seven times as much more patience.

**Cost.** A command that is so far away [can refuse late](far-client-refuses-late.md).

**Test.** `TestAPoolSecondsAwayAnswers` and `TestAGatewayThatOnceAnsweredLateDelaysNoRefusal`.
