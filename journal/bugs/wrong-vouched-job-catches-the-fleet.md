# The checks of a wrong vouched job have sound machines caught

A tester, a model, met this in [the script of a banned vouched machine](ban-leaves-dissenters-caught.md).

**Cause.** No volunteer can overrule the vouched vote of a job with `vouched = true`. If that vote is wrong, each idle machine that checks the block was outvoted and caught. A job of 40 shards had all of 20 sound machines caught. The vouched machine's ban cleared them, but `unvouch` did not.

**Tried.** A vouched job took three such dissents in all, and its other contradicted blocks stayed unchecked. But three liars could give themselves up on a vouched job, and so keep its sample on the second engine from starting a trial. That would trade a check on answers for a stop that an operator can end, so it was left out.
To check no vouched job would be simpler, but nothing would then tell the operator of the fault.

**Fix.** In a sealed job, a dissent that only a vouched vote has overruled catches nobody. It stays among the block's votes, so it still starts a trial, and counts toward a dispute after a ban.
If two owners share it, `doctor` names the vouched machine and the job. A dissenter is still caught once more volunteers have upheld the seal after it than share its answer.
`unvouch` now lifts the catches that were made on that machine's word alone.

**Cost.** A liar is no longer caught for a lie on such a check, and two can raise a false report. Neither changes a result. Before the seal, a vouched vote catches dissenters as it did, since that is what saves a pool in which most lie.

**Tests.** `TestAWrongVouchedSealCatchesNobodyAndIsReported` and `TestToUnvouchAMachineClearsThoseWhoContradictedIt`.

**The report was left to chance.** In 2 of 24 runs of the scenario, `doctor` named nobody. The first guess was that no block had been owed a check, but all 30 were. The failed runs had 982 runs of shards, and most others about 160: the checks on the second engine had come first, and put every block on trial. Such a trial ends only with a vouched machine's run on the interpreter, that machine was away, and objections were noted only on a settled block.
They are now also noted once both compilers contradict the vouched vote. To note them at the trial's start would accuse a sound machine of what may be an engine's fault. The test is the transcript `engine-vouched-is-away`.
