# A miscompile that nobody has found yet can dispute a right seal

This is what [the fix for known faults](faulty-engine-disputes-a-right-seal.md) leaves. An engine begins to miscompile, as after an update, and a ban has an earlier job rechecked before any sample has shown that.

**Cause.** `Trial.isOrdinary` holds no trial when an engine contradicts its own earlier votes, since that is how every lie looks too.

**Fix** (`Trial.tryChallenge`). From version 6 of the rules, once two owners contradict a seal on one compiler, the other compiler is asked. If five owners give the sealed answer on it, an ordinary trial follows. [Two runs](one-liar-hides-a-new-miscompile.md) for the other answer leave the quarrel to the votes.

**What failed.** At first the runs were counted as in any trial. Among five owners, two who had sealed a lie then kept it by answering first, in about one try of eight. `TestLiarsCannotDefendTheirSealOnTheOtherCompiler` shows that.

**Cost.** A dispute takes two more runs on the other compiler.

**Test.** The transcript `engine-contradicts-its-own-seal.txt`.
