# The checks of a wrong vouched job have sound machines caught

A tester, a model, met this in [the script of a banned vouched machine](bug-ban-leaves-dissenters-caught.md).

**Cause.** No volunteer can overrule the vouched vote of a job with `vouched = true`. If that vote is wrong, each idle machine that checks the block is outvoted and caught. A job of 40 shards had all of 20 sound machines caught. The vouched machine's ban clears them.

**Tried.** A vouched job took three such dissents in all, and its other contradicted blocks stayed unchecked. But three liars could give themselves up on a vouched job, and so keep its sample on the second engine from starting a trial. That would trade a check on answers for a stop that an operator can end, so it was left out.
To check no vouched job would be simpler, but nothing would then tell the operator of the fault.

**Not tried.** A dissent against a vouched vote could be reported to the operator, and catch nobody.

**Test.** `TestKnownBug_wrong_vouched_job_catches_the_fleet`.
